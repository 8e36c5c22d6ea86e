# A cancellation left an autocommit session in a failed transaction

- **Found by** the tester of the gateway fixes, a model. It was a regression.
- **Symptom.** After a cancelled Parse of a statement with a date literal, every statement failed with 25P02.
- **Cause.** The gateway ended the implicit block of its own query with `BEGIN` and `COMMIT`. An error between them left a
  failed block.
- **Fix.** The gateway opens no block. It waits for the result of its query and then sends a Sync that the client does not
  see. After an error it sends none, so the server skips the rest of the batch.
- **Cost.** A round trip for the Parse of a named statement with a date literal, and for each use of such a `CALL`, outside a
  transaction block.
- **Test.** `TestCancellationOfAnInjectedStatementFailsOnlyItsBatch` in `internal/gateway`.
