# A delete before `VACUUM FULL` stops the resync

- **Found by** the tester of the repair fixes, a model.
- **Symptom.** A gap added a column with a volatile default to a table without a key, deleted a row and ran `VACUUM FULL`. Every row became a mismatch
  of the primary, and the replica's table stayed empty.
- **Cause and fix.** As for [the hidden lost page](vacuum-full-in-gap-hides-lost-page.md): the writes to the file that the statement had created were not counted.
- **What remains.** Nothing records the file between two runs of `VACUUM FULL`, so a delete there still needs an operator
  (`delete_between_vacuum_fulls_stops_resync.sh`). Counting the deletes of a file that may be another table's could hide a loss.
- **Test.** `TestVolatileDefaultInAGapHidesNoLaterDamage`, table `intact`.

The tester of this fix, a model, showed that a large value between two runs of `VACUUM FULL` now stops the resync too
(`toast_insert_between_vacuum_fulls_stops_resync.sh`). The fix stays, because the fault that it ended lost rows under a match.
