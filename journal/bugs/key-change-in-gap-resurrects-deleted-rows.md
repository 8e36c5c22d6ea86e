# A key change in a gap resurrects deleted rows

**Found by.** The tester of the repair fixes, a model.

**How it showed.** A gap deleted rows and then moved the primary key to another integer column. The advised `repair
--from REPLICA` restored them without `--restore-deleted`.

**Cause.** The logged values of the old key were decoded as the new key, and taken for the complete list of deleted
rows.

**Fix.** The list is not complete if the gap wrote the `pg_index` row of one of the table's unique indexes, and updated
or deleted rows.

**Cost.** An operator decides. After a gap that only added a unique index to such a table, restoring lost rows needs
`--restore-deleted` too.

**Test.** `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`, case "key change".
