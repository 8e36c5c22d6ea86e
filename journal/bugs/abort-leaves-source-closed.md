# A client's transaction kept a decided fence closed

Found by the cutover tester, a model. The same wait on a target with a `CYCLE` sequence was a known limit.

**Symptom.** While the fence was closed, a direct session read `pg_sequences`, or had a write refused inside a savepoint, and stayed in its
transaction. The attempt aborted, and no write succeeded until that transaction ended.

**Cause.** Reopening ran `ALTER SEQUENCE` on `lagproof.accepted_epoch` and on each stopped sequence. Reading a sequence keeps a conflicting
lock until the top-level transaction ends.

**Fix.** Only leaving an open fence needs the first statement. It also made `setval` transactional; `lagproof.get_fence_mode()` now does that
without a lock (`write-all-data-opens-fence.md`).

PostgreSQL has no way to restore a sequence's range without its lock. Not narrowing the range before the decision would avoid it, but a direct
`setval` could then make the old primary repeat values, and `CYCLE` needs it anyway. So a decided transition that has waited 500 ms for a
sequence terminates the sessions that block it, as a standby does in a recovery conflict.

**Cost.** Such a session loses its connection. One that lagproof's role may not signal, or a prepared transaction, still delays the opening; the error names it.

**Tests.** `TestReopeningDoesNotWaitForARefusedWriter`, `TestReopeningTerminatesOnlyAReaderOfTheStoppedSequences`.
