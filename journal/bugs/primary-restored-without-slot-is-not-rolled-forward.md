# A base backup on the same timeline was not rolled forward

Found by the tester of the known issues, a model.

**Symptom.** A plain `pg_basebackup` that was started as the primary stayed fenced, although the log had its missing rows.

**Cause.** Only the slot and the timeline history gave the fork.

**Fix.** The primary lacks every transaction from `pg_last_wal_replay_lsn()` on, and holds every one before `logged_lsn`.
If none lies between, that is the fork. A backup under load has some between, and an earlier run of the restored server
could have reused both their LSNs and their IDs. They count as held only if they are committed and this run's recovery
renamed `backup_label`, as the change time of `backup_label.old` shows.

**Failed attempt.** `pg_last_xact_replay_timestamp()` would identify the last replayed commit exactly, but PostgreSQL sets
it only in archive recovery.

**Not solved.** The primary stays fenced if it restarts before its roll-forward begins, or if the backup ends under load
and lagproof's role may not call `pg_stat_file`. That function reports whole seconds, so a first run that commits and
crashes within the second of its start is not noticed.

**Tests.** `TestBaseBackupOnTheSameTimelineIsRolledForwardUnlessItsForkIsUnknown`,
`TestBackupThatEndsWithUnloggedTransactionsIsRolledForward`.
