# A failover without a slot and without `TIMELINE_HISTORY` left the primary fenced

Found by the test of the Azure imitation, which failed over two seconds after a cutover, before the standby had the new slot.

**Cause.** Without the timeline's history, only the slot counted as evidence that the promoted standby had the last logged transaction.

**Fix.** A store logs a transaction only once the synchronous standby has a `lagproof.logged_lsn` beyond it, which already proves this on one timeline. It now also
counts on a later one, if the transaction precedes `pg_last_wal_replay_lsn()`.

**What remains.** Such a primary stays fenced if it does lack a logged transaction, or is restarted cleanly before its confirmation.

**Test.** `TestFailoverWithoutSlotAndTimelineHistoryKeepsThePrimaryOpen`.
