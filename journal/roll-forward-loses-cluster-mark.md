# A roll-forward loses the mark of `CLUSTER ... USING` (open)

- **Found by** the tester of the operator's tools, a model, once and without a script.
- **Symptom.** After a roll-forward the table had the clustered index of the backup. No row is affected, but a later `CLUSTER`
  without `USING` fails or uses the earlier index.
- **Cause.** That statement fires no event trigger, so the log lacks it. The replicas copy the mark from the primary's catalog, and
  so also copy its loss.
- **Not fixed.** No code was tried. A replica's marks have no position, so nothing says whether they or the backup's are the later ones. They
  would have to be recorded like the roles. `ALTER TABLE ... CLUSTER ON` is logged, and survives.
- **Test.** `roll_forward_loses_cluster_mark.sh`, which is expected to fail.
