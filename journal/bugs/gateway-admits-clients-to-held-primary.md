# A gateway admitted clients to a primary during its roll-forward

Found by the tester of the core, a model, also with a history checker.

**Symptom.** Clients that waited for a restored primary were admitted once its fence was held. They read the backup's rows, and `nextval`
repeated values. A serializable transaction that outlasted the roll-forward committed a value that it had read from the backup.

**Cause.** The gateway had cached that the backup's open fence accepted its epoch, and its wait for the confirmation also ended at a held fence.

**Fix.** A held fence counts as unconfirmed, so the clients wait until the primary has reopened.

**Cost.** A gateway accepts no login, even for reads, while the primary stays fenced.

**What remains.** An open transaction goes on reading if the fence is held later in a
confirmed run of the server, as after a mistaken `lagproof.confirm_start()` (`restore/open_transaction_reads_held_primary`). An idle session did not
show that: its read timed out 3 s after the fence was held, and a dump that was restored on the running server ended it. No fix was tried.

**Tests.** `TestPrimaryThatIsFencedBeforeItsConfirmationServesNoClient` in `internal/gateway`.
The same fault of a direct session is in `direct-snapshot-of-backup-commits.md`.
That of a closed fence is in `backup-with-closed-fence-is-served.md`.
