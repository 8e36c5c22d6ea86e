# `REINDEX DATABASE` blocks direct writes to unrelated tables

Open; found by the fence tester, a model. With a synchronous standby and one open direct write transaction, `REINDEX DATABASE` or
`VACUUM FULL` without a table makes direct writes to every table wait until that transaction ends.

**Cause.** Since [the standby check](commit-made-asynchronous-after-write-is-lost.md), each direct write transaction holds a lock on
`lagproof.commit_check`. The command queues for that table, and later writers queue behind it.

**Rejected.** Undoing that check, or skipping it while the table is locked, would let a failover lose a commit again.

**Test.** `cutover/reindex_database_blocks_unrelated_direct_writes` in `test/knownbugs`, expected to fail.
