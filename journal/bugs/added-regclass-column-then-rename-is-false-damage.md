# A rename made a table's first `regclass` values look damaged

- **Found by** the tester of the fixes to verification, a model.
- **Symptom.** One transaction added a `regclass` column to a large table, filled it and renamed the object that it named. The scrub
  then reported those rows as damaged.
- **Cause.** The table kept its digests, and took the count of renames after that transaction as its starting point.
- **Fix.** If values of a table's first such column arrive before the catalog has been read, and the history has any rename, the table
  is read again.
- **Cost.** One such read when a busy table gets its first `regclass` column after an unrelated rename. No digest changed.
- **Test.** `TestRenameOfAnObjectThatALargeTableNamesIsNoDamage` in `test/e2e`, which failed without the fix.
