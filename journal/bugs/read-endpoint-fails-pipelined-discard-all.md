# A read endpoint failed a pipelined DISCARD ALL

- **Found by** the gateway tester, a model. It was a regression.
- **Symptom.** After a transaction with `SET LOCAL lagproof.max_staleness`, `DISCARD ALL` in the same pipeline failed with 25001.
- **Cause.** The gateway took it for a query, and read the setting ahead of it in its transaction.
- **Fix.** `DISCARD ALL` is no query, since it commits at once. `DEALLOCATE` stays one, because it takes the transaction's snapshot.
- **Test.** `TestPositionIsRefusedOnlyAfterTheSnapshotOfItsTransaction` in `internal/gateway`.
