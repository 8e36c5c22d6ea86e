# A prepared CALL after COMMIT changed its literal

- **Found by** the tester of the gateway fixes, a model. It was a regression.
- **Symptom.** In transaction mode, after `SET DateStyle`, a batch of `COMMIT` and a prepared `CALL` stored 2020-02-01
  instead of 2020-01-02.
- **Cause.** The gateway read no settings after `COMMIT`, because it could not tell whether a chained transaction was open.
  It parsed under the current ones.
- **Fix.** It always reads them. Its [Sync](cancel-leaves-autocommit-session-in-failed-transaction.md) ends only an implicit
  block, so it is also right after `AND CHAIN`.
- **Test.** `TestCallThatFollowsCommitInItsBatchKeepsItsLiteral` in `internal/gateway`.
