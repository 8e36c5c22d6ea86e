# A cutover replaced a session's own epoch

- **Found by** the gateway tester, a model.
- **Symptom.** A session stamped itself with the current epoch by `SET ... FROM CURRENT`, in a block, or before a `RESET ALL`
  that was rolled back. After a cutover its write was accepted. A `SET` that was rolled back made every write fail.
- **Cause.** The gateway inferred the stamp's owner from SQL when it sent it, whatever became of the statement.
- **Fix.** It applies an assignment or a reset at the end of its transaction, and recognizes those forms and functions. If
  the outcome is unclear, as after a rollback to a savepoint, the stamp is the client's, so that the fence refuses its
  writes.
- **Rejected.** A distinguishable spelling of the gateway's stamp, such as `05`: `FROM CURRENT` would copy it, and the fence
  compares text.
- **Test.** `TestOwnEpochFollowsTheOutcomeOfItsTransaction` in `internal/gateway`.
