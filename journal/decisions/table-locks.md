# Locking a saturated table

## Problem

`start` needs `SHARE ROW EXCLUSIVE` on each table to add its trigger. On separate hosts it failed for a table whose short transactions
queued for a few hot rows, and succeeded at half the load. Every writer in such a queue already holds the table's lock, and they commit one
at a time, so the table is free only after the whole queue has drained. No attempt of 50 ms lasts that long.

## Options

| Option | Verdict |
|---|---|
| Retry for longer | A saturated table has no quiet moment. |
| A long timeout from the start | Behind one long transaction, it stalls the application for nothing. |
| Cancel the queued writers | The application would see errors. |
| Double the timeout up to 5 s, unless an older transaction holds the table | Chosen. The failed attempts together stall the table for less than twice the drain time. |

A timeout above `deadlock_timeout` adds a hazard. The step used to upgrade its lock to `ACCESS EXCLUSIVE` for a table without a key, which
deadlocks with a transaction that reads and then writes, and the application could now be the victim. The step takes its strongest lock at once.

`TestInstallationLocksTablesWithRowLockQueues` has a queue of 1.2 s. It fails with a limit of 100 ms and succeeds with the default.
