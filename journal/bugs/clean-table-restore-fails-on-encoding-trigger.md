# pg_restore --clean failed on a replica at the encoding trigger

**Found by** the tester of the changes to replay, a model.

**How it showed.** The restore of a table on a WIN1252 primary left a failed `DROP TRIGGER lagproof_encoding` on a UTF8 replica.

**Cause.** Whether a copy has that trigger depends on its encoding.

**Fix.** The replicas run the statement with `IF EXISTS`.

**Test.** `TestDropOfTheEncodingTriggerIsReplayedOnACopyWithoutIt` in `internal/schema`.
