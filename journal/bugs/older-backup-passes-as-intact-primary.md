# A base backup of fe3df62 passed as an intact primary

A regression, found by the tester of the later restore fixes, a model. It opened without 100 acknowledged rows.

**Cause.** Its later WAL and transaction IDs satisfied [the proof for an earlier
release](upgrade-with-lost-slot-fences-intact-primary.md).

**Fix.** In the first run of a base backup, that proof counts only the WAL that it has replayed.

**Cost.** None. A backup that has been restarted since, or a role that may not call `pg_stat_file`, keeps the limit in that entry.

**Test.** `TestBaseBackupOfAnEarlierReleaseIsNotTakenForAnIntactPrimary` in `internal/changelog`.
