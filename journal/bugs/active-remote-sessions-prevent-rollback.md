# Many active sessions of a distant gateway prevented a rollback

- **Found by** the gateway tester, a model.
- **Symptom.** With 1,200 active sessions 150 ms from the primary, every attempt paused writes for 2 s and aborted.
- **Cause.** During the pause the gateway asks each session that has run for its channels, and did so 64 at a time.
- **Fix.** It asks all at once. Skipping sessions without a `LISTEN` statement would miss one in a function.
- **Test.** `TestHoldAsksEverySessionForItsChannelsAtOnce` in `internal/gateway`.
