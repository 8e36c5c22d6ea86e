# A repeated BEGIN hid a stale snapshot

- **Found by** the tester of the gateway fixes, a model.
- **Symptom.** Under `REPEATABLE READ`, a query, a redundant `BEGIN` and `SET LOCAL lagproof.min_position` let the next query
  miss that write.
- **Cause.** Every `BEGIN` counted as the start of a transaction.
- **Fix.** Only the end of a transaction or the [server's idle status](pipelined-min-position-is-refused.md) ends a snapshot.
- **Test.** `TestPositionIsRefusedOnlyAfterTheSnapshotOfItsTransaction` in `internal/gateway`.
