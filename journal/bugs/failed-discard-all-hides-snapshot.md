# A failed DISCARD ALL hid its snapshot

- **Found by** a tester of the gateway's fixes, a model. It was a regression.
- **Symptom.** Under REPEATABLE READ, a read after a failed `DISCARD ALL` and `ROLLBACK TO` returned rows from before `min_position`.
- **Cause.** The gateway took `DISCARD ALL` for no query, but PostgreSQL takes a snapshot before it refuses the statement.
- **Fix.** It counts as a snapshot until the server reports its success. The gateway still injects nothing ahead of it.
- **Test.** `TestSnapshotOutlastsAFailureUnderASavepoint` in `internal/gateway`.
