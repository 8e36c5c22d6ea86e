# A stale SQL PREPARE ended its session at a cutover

- **Found by** the tester of the gateway fixes, a model. It was a regression.
- **Symptom.** A session that had once used a temporary table ended with 57P01, because an unused statement named a dropped
  ordinary table.
- **Cause.** Every missing table counted as a temporary one.
- **Fix.** Only a statement counts that was prepared while the session had temporary objects, or in a query string with the
  word `TEMP`.
- **Limit.** Such a statement still counts if the missing table was an ordinary one.
- **Test.** `TestCutoverKeepsALiteralOfALocalSearchPathAndIgnoresAStalePreparation` in `internal/gateway`.
