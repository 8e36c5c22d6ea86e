# A gateway served a backup that was taken while the fence was closed

Found by the tester of the restore fixes, a model.

**Symptom.** A snapshot of the primary was taken during a cutover attempt that later aborted. After its restore, clients of the gateways read the
backup's rows before the roll-forward.

**Cause.** The gateway required the confirmation only of an open or held fence. It took the closed one for confirmed, and cached that for the server's run.

**Fix.** Every fence but a replica's needs the confirmation.

**Cost.** If the primary restarts while its fence is closed, logins and the end of prepared transactions through a gateway wait for the confirmation too.

**Test.** `TestUnconfirmedPrimaryWithAClosedFenceServesNoClient` in `internal/gateway`, which failed without the fix.
