# Many client addresses prevented a cutover

- **Found by** the gateway tester, a model.
- **Symptom.** With 250 client addresses and 40 ms to the target, every attempt timed out in its preparation.
- **Cause.** The gateway checked the target's `pg_hba.conf` for one address after another, with four round trips each.
- **Fix.** The checks run concurrently, and so [share one read](remote-logins-stall-open-sessions.md).
- **Test.** `TestConcurrentLoginsAndACutoverShareTheirAccessChecks` in `internal/gateway`.
