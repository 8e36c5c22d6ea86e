# A roll-forward overwrote a newer acknowledged write

Found by the apply tester, a model.

**Symptom.** After a failover to an asynchronous standby, a client updated a row and then kept a read transaction open.
The older logged update replaced it on all four copies, and `verify` matched.

**Cause.** `pg_stat_user_tables` was the proof that nothing had been written, and a backend reports no counters inside a
transaction.

**Fix.** The promoted server admits no write until it is confirmed, and the unchanged confirmation is the proof. The
statistics are read only for [a backup of an earlier release](backup-from-before-upgrade-is-not-rolled-forward.md).

**Cost.** See [primary-continuity.md](../decisions/primary-continuity.md).

**Test.** `TestFailoverToAnAsynchronousStandby/insert_and_open_transaction`.
