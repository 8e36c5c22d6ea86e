# Two index builds deadlocked on the lock that excludes readers

**Found by** the tester of the changes to apply and replay, a model. It was a regression.

**How it showed.** Two transactions created expression indexes on two tables in opposite orders, and one failed with a deadlock.

**Cause.** Each held an exclusive advisory lock until its commit, to keep lagproof's readers away.

**Fix.** There are two locks. A builder holds the first in shared mode, and a reader takes it exclusively only to obtain the second.
The builder then waits for the second to be free, and does not keep it.

**Not chosen.** Skipping the lock for a table that already has user code. The first index of two tables would still deadlock.

**Cost.** One more statement in the first round trip of a read. A second builder can queue behind a reader that waits for the first;
PostgreSQL reorders that queue if it would be a deadlock.

**Test.** `TestIndexBuildersExcludeReadersButNotEachOther` in `internal/schema`.
