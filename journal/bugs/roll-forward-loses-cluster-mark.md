# A roll-forward lost the mark of `CLUSTER ... USING`

- **Found by** the tester of the operator's tools, a model, once and without a script.
- **Symptom.** After a roll-forward the table had the clustered index of the backup. No row is affected, but a later `CLUSTER`
  without `USING` fails or uses the earlier index.
- **Cause.** That statement fires no event trigger, so the log lacks it. The replicas copy the mark from the primary's catalog, and
  so also copied its loss.
- **Fix.** A replica remembers the position that it had applied before it last copied the marks. If that follows the fork, its marks are later than
  the backup's, and if it is at the end of the log, they include every logged `CLUSTER ON`. The primary then adopts them before it reopens.
- **Failed attempt.** That alone did not suffice, because the replicas copied the backup's marks first. A primary that is unconfirmed or in recovery now
  supplies none.
- **What remains.** The backup's marks stay if no such replica answers, if its agent has restarted since the restore, or if the roll-forward was interrupted.
  A mark of the last 5 s has reached no replica.
- **Tests.** `TestRestoredPrimaryAdoptsOnlyLaterClusteredIndexes` and `TestRollForwardAdoptsTheClusteredIndexOfAReplica`.
  `restore/roll_forward_misses_cluster_without_replica` in `test/knownbugs` shows what remains.
