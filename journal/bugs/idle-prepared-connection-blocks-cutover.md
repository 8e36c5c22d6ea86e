# An idle connection that had prepared a statement blocked a cutover

- **Found by** the gateway tester, a model.
- **Symptom.** After asyncpg's `prepare`, a cutover was refused for an open transaction. In transaction mode such clients
  exhausted the pool.
- **Cause.** That driver ends Parse and Describe with Flush, so the batch stayed open and kept its permit.
- **Fix.** After a second, the gateway sends the Sync of a batch that has no portal, no error and no transaction block.
  Sending it at once would cost every first execution of asyncpg a second admission.
- **Cost.** The locks of the Parse end earlier than on a direct connection.
- **Test.** `TestBatchThatOnlyPreparesDoesNotBlockACutover` in `internal/gateway`.
