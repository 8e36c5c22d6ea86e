# The manual had no procedure for `pg_upgrade`

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** `pg_upgrade` from version 17 refused lagproof's slots, which had "not consumed the WAL yet".
- **Cause.** From that version on it migrates logical slots, and requires that they have nothing left to decode.
- **Fix.** The runbook says to drop them. lagproof treats that as any lost slot. The procedure was run by hand from 16 and from 17 to 18,
  on the replica and then on the primary, each time followed by writes, DDL and a match, and at last by a cutover. It has no automatic test.
