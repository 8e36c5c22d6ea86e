# Permanent errors and /healthz

Every service retries for ever, which is right for an outage. With a wrong password or another copy's database, the node
did nothing while `/healthz` answered 200.

Exiting would take down a gateway in the same process, and a retry does succeed once the operator has fixed the cause, so
the node keeps retrying and only the health check changes. Counting every lasting error was rejected: during a partition
every node has one, and an orchestrator would restart them all. The check uses a list of permanent causes: SQLSTATE
classes other than 08, 25, 40, 53, 55 and 57, another copy, another format, file permissions and a missing program.

A working attempt usually blocks instead of returning, so recovery is the absence of a failure for 15 s.
