# A session's own notification had another process ID

- **Found by** the client tester, a model.
- **Symptom.** After a cutover, a listener that ignores its own notifications by their process ID handled them.
- **Cause.** The client knows the ID of its first backend.
- **Fix.** The gateway exchanges that ID and the new backend's in each notification. `pg_backend_pid()` still returns the
  real one.
- **Test.** `TestOwnNotificationKeepsTheProcessIDOfTheLogin` in `internal/gateway`.
