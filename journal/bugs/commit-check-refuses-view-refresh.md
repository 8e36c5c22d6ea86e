# The commit check refuses a view refresh that writes

Found by the tester of the cutover fixes, a model. Fixed only where lagproof has its event triggers.

**Symptom.** In a session that lagproof's role may not signal, `REFRESH MATERIALIZED VIEW` fails with "cannot fire deferred trigger
within security-restricted operation" if the view's function writes a table. fe3df62 accepts it.

**Cause.** The transaction's first write queues the [commit check](unterminable-transaction-commits-after-revocation.md), a deferred
trigger, which PostgreSQL forbids inside a refresh.

**Fix.** An event trigger queues the check at the start of `REFRESH` and `CREATE MATERIALIZED VIEW`, before the restriction begins.

**What remains.** A role that can neither create event triggers nor signal the session runs no code between the start of the
statement and the view's query. Inside that query, PostgreSQL forbids whatever would run code or fail at the commit: deferred triggers,
`WITH HOLD` cursors and temporary tables. Catching the error would let the transaction commit on a revoked primary, which is
worse than the refusal. So it stays there, and the manual gives two remedies.

**Tests.** `TestDDLThatCannotBeTerminatedCommitsOnlyBeforeARevocation`. `TestViewRefreshThatWritesNeedsAnEarlierWriteOrTheSignalPrivilege`
shows the remaining refusal and both remedies.
