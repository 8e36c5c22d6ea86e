# An unexecuted min_position failed the next transaction

- **Found by** the tester of the gateway fixes, a model. It was a regression.
- **Symptom.** After a conditional `set_config` that did not run, a chained transaction failed with 42704.
- **Cause.** The gateway's `SHOW` named a setting that the backend had never defined.
- **Fix.** A read endpoint's connection defines both settings at its login.
- **Test.** `TestPositionIsRefusedOnlyAfterTheSnapshotOfItsTransaction` in `internal/gateway`.
