# A statement of SQL PREPARE failed after a cutover

- **Found by** a developer, a model, who wrote a script for what an earlier fix had left.
- **Symptom.** It was prepared under a `search_path` that the session resets between requests. After a cutover `EXECUTE`
  failed for good.
- **Cause.** The move repeated `PREPARE` under the idle session's settings.
- **Fix.** The gateway reads the path, the role and the settings for literals just before each `PREPARE`, and keeps the `SET`
  statements that precede it in its string. The move validates and repeats it under those, in a transaction that it rolls
  back. If it is no longer valid there, the current settings apply as before.
- **Rejected.** Preparing it at its next use fails for `SET search_path = north; EXECUTE ...` in one string.
- **Limit.** A statement on a table with `ON COMMIT DROP` [ends its session](sql-prepare-on-temporary-table-fails-after-cutover.md).
- **Cost.** One more query for each string with `PREPARE`, without a round trip.
- **Test.** `TestSQLPrepareKeepsItsSettingsAcrossCutovers` in `internal/gateway`.
