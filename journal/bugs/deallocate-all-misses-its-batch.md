# DEALLOCATE ALL did not affect the rest of its batch

- **Found by** the gateway tester, a model.
- **Symptom.** In transaction mode, a Bind after `DEALLOCATE ALL` in the same batch restored the statement, and a Parse of its
  name failed with 42P05.
- **Cause.** The gateway forgot the statements only at the server's response.
- **Fix.** From the Execute on, the batch treats them as closed.
- **Test.** `TestDeallocateAllAffectsTheRestOfItsBatch` in `internal/gateway`.
