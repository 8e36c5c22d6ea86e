# A value damaged after a volatile default in a gap spreads

**Found by.** A developer, a model, who read the limits of the row count in `page-lost-after-volatile-default-in-gap-is-deleted.md`.

**How it showed.** A gap added a column with a volatile default to a table without a key, and the primary's storage then changed a value of
another column. The replica took that value, and the verdict was `match`.

**Cause.** The summaries were equal at the statement, so the replica emptied the table. Every row of the primary has the xmin of the rewrite,
which counts as a write, and only the row count was checked afterwards.

**Fix.** If the WAL is complete and has no update or delete of the table, the primary summarizes the rows that have the xmin of the rewrite, and
compares that with the summary in its `ddl_history`. If they are as many but hash differently, the table's rows become mismatches, and the
replica's quarantine has the right values. Later inserts and `VACUUM FULL` do not prevent this check.

**Not built.** A comparison of each such row with the replica's quarantine would also cover a gap with updates and deletes. It needs the hash of
every row from the replica, and the names and formats that the columns had when it cleared the table. It was not tried.

**Cost.** One more scan of the table on the primary in such a resync, and one in each repair pass while the mismatch lasts.

**What remains.** A sum cannot be compared once one of its rows is gone. The damage still spreads if the gap also updates or deletes a row of the table
(`value_damaged_after_volatile_default_in_gap_spreads.sh`), inserts one in the transaction of the rewrite, or lacks WAL. It also does after a statement that
can change the text of a column: a later rewrite or rename of the table, an `ALTER` that names the column, or any `ALTER` if its type is not built in. A table
with a column of an OID alias type or `aclitem` is not checked. The tester of this fix, a model, showed that an `ALTER` of another table counts too
(`unrelated_alter_in_gap_spreads_damaged_value.sh`). Limiting the condition to statements on the table and its ancestors was not tried.

**Test.** `TestVolatileDefaultInAGapHidesNoLaterDamage`.
