# write_position ended its session in a short outage

- **Found by** the gateway tester, a model.
- **Symptom.** If the synchronous standby was down for longer than `gateway.read_timeout`, the session ended.
- **Cause.** The failure was a fatal error, although nothing had been executed.
- **Fix.** Only the statement fails, with 57P03.
- **Test.** `TestWritePositionFollowsEarlierBatchesAndTheServersState` in `internal/gateway`.
