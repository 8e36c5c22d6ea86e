# A superuser's transaction committed on a revoked primary

A known limit, which the tester of the known issues, a model, reproduced.

**Symptom.** lagproof's role was no superuser. A superuser's transaction wrote before a promotion, and its commit was acknowledged after the revocation.

**Cause.** The fence checked statements, and relied on terminating the sessions that had already written.

**Fix.** In a session that lagproof's role may not signal, the first write of a transaction queues a deferred trigger that checks the
fence again. It also fires at `PREPARE TRANSACTION`.

**Cost.** Each write statement makes one more privilege lookup, or up to four without a superuser.
In three alternating runs of `BenchmarkInsertStatement` on an overloaded machine, a stamped insert took 4.1, 5.3 and 6.2 µs before, and 5.0, 6.1 and 5.2 µs after.
Only such a session also inserts and deletes one unlogged row
in each write transaction. [`SET CONSTRAINTS`](immediate-constraints-commit-after-revocation.md) at first escaped the check.

**Test.** `TestTransactionThatCannotBeTerminatedFailsToCommitAfterARevocation`.
