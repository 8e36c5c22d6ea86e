# `REINDEX DATABASE` blocked direct writes to unrelated tables

Found by the fence tester, a model. With a synchronous standby and one open direct write transaction, `REINDEX DATABASE` or
`VACUUM FULL` without a table made direct writes to every table wait until that transaction ended.

**Cause.** Since [the standby check](commit-made-asynchronous-after-write-is-lost.md), each direct write transaction holds a lock on
`lagproof.commit_check`. The command queued for that table, and later writers queued behind it.

**Fix.** Such a command waits for one table at a time. A writer that cannot lock the table at once uses `lagproof.commit_check_spare`,
which has the same trigger.

**Rejected.** Undoing that check, or skipping it while the table is locked, would let a failover lose a commit again.

**Cost.** One more subtransaction, without a transaction ID, in each transaction that queues the check; not measured. Two such commands
at once can still wait for both tables.

**Test.** `TestMaintenanceOfTheCommitCheckBlocksNoWriter`.
