# A pipelined min_position was refused

- **Found by** the tester of the gateway fixes, a model. It was a regression.
- **Symptom.** Under `REPEATABLE READ`, `SET LOCAL lagproof.min_position` at the start of a second pipelined transaction, or
  after `LOCK`, caused 25001.
- **Cause.** Only `BEGIN` and `COMMIT` statements ended a snapshot for the gateway, and `LOCK` counted as a query.
- **Fix.** The server's idle status ends the snapshot of the queries before it. `LOCK` takes none.
- **Cost.** A round trip for a pipelined query that follows an assignment.
- **Test.** `TestPositionIsRefusedOnlyAfterTheSnapshotOfItsTransaction` in `internal/gateway`.
