# The commit check refuses a view refresh that writes

Found by the tester of the cutover fixes, a model. Not fixed.

**Symptom.** In a session that lagproof's role may not signal, `REFRESH MATERIALIZED VIEW` fails with "cannot fire deferred trigger
within security-restricted operation" if the view's function writes a table. fe3df62 accepts it.

**Cause.** The transaction's first write queues the [commit check](unterminable-transaction-commits-after-revocation.md), a deferred
trigger, which PostgreSQL forbids inside a refresh.

**Decision.** Catching the error would let that transaction commit on a revoked primary, and a role that is no superuser usually has no
event trigger that could queue the check earlier. So the refusal stays, and the changelog gives two remedies.

**Test.** `TestViewRefreshThatWritesNeedsAnEarlierWriteOrTheSignalPrivilege` shows the refusal and both remedies.
