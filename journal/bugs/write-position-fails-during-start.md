# write_position failed during start

- **Found by** the gateway tester, a model.
- **Symptom.** `SHOW lagproof.write_position` waited 5 s and failed with 57P03 while `lagproof start` ran.
- **Cause.** Its marker preceded the log's slot, so it was never logged.
- **Fix.** The gateway emits the same marker again each second while it waits. A new token would never be found in a log
  that lags by more than that.
- **Test.** `TestWritePositionRepeatsAMarkerThatIsNotLogged` in `internal/gateway`.
