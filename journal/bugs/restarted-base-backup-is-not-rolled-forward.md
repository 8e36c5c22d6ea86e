# A base backup that restarts before its roll-forward stays fenced

Open. Nothing is lost: `status` gives the reason and the remedy.

**Cause.** The roll-forward must know which logged transactions the backup has. `lagproof.logged_lsn` proves the earlier ones, and
`pg_last_wal_replay_lsn` decides the rest, but only in the run that replayed the backup.

**Considered, not built.**

- The status of the next transaction's XID proves its absence only until the restored server reuses that XID, which holding the fence does.
- The current end of the WAL is an upper bound that the first run's own records have usually passed.
- The commit records themselves would decide it, but the restart's checkpoint can remove the segment that has the backup's last commits.

A wrong guess would apply a transaction twice or skip one.

**Test.** `restore/restarted_base_backup_is_not_rolled_forward` in `test/knownbugs`, expected to fail.
