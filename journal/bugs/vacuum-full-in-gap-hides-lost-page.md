# `VACUUM FULL` in a gap hides a lost page

- **Found by** the tester of the repair fixes, a model.
- **Symptom.** A gap added a column with a volatile default to a table without a key and inserted 200 rows. The primary lost a page and ran
  `VACUUM FULL`. Both copies had 493 of 600 rows, and the verdict was `match`.
- **Cause.** The row count took only the writes to files that were known to be the table's. The file between the `ALTER TABLE` and `VACUUM FULL` was
  not, so its inserts made up for the loss.
- **Fix.** A statement records the file that it gives to each rewritten table, and the count includes its writes. For a table that the replica has
  cleared, the inserts into every other file that may have been the table's count too.
- **Cost.** Such a file can be a TOAST table's, so large values that are written between two runs of `VACUUM FULL` in such a gap can need an operator.
- **Test.** `TestVolatileDefaultInAGapHidesNoLaterDamage`, tables `vacuumed` and `vacuumed_twice`.
