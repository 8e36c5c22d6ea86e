# A prepared statement with a backslash failed after a cutover

- **Found by** the tester of the known issues, a model.
- **Symptom.** It failed with 26000 once `standard_conforming_strings` had changed.
- **Cause.** The gateway parsed it under the current value, and could only detect the difference.
- **Fix.** It is parsed under [its original settings](cutover-changes-prepared-date-literal.md).
- **Tests.** `TestStringLiteralOfAMovedStatementNeverChanges` and `TestSQLPrepareKeepsItsSettingsAcrossCutovers` in
  `internal/gateway`.
