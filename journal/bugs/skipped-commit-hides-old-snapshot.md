# A skipped COMMIT hid an old snapshot

- **Found by** a tester of the gateway's fixes, a model.
- **Symptom.** Under REPEATABLE READ, a batch failed before its `COMMIT`. After `ROLLBACK TO`, a read returned rows from before `min_position`.
- **Cause.** The gateway forgot the snapshot when it sent the `COMMIT`.
- **Fix.** It forgets the snapshot only at the server's response.
- **Test.** `TestSnapshotOutlastsAFailureUnderASavepoint` in `internal/gateway`.
