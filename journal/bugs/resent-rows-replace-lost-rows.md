# A volatile default replaces rows that the primary has lost

**Found by.** The testers of the repair fixes, models, as five scripts.

**How it showed.** The primary lost a page or a byte, and an `ALTER TABLE` then added a column with a volatile default. The replicas
lost their intact rows, and the verdict was `match`. It happened without a gap, and in a gap if the table had no key, the column
became the key, or the statement also set a `NOT NULL` that failed on a stale row. A unique `serial` column evicted some of the rows.

**Cause.** A replica emptied the table for the resent rows without knowing whether they were the rows that it had. Its own
`serial` values were those that the primary had given to other rows.

**Fix.** The statement's payload has a row count and a sum of hashes over the columns that it does not name. A replica empties
the table only if it has the same. Otherwise it runs the statement on its own rows, and negates the values that it takes from
a sequence. Resent rows then replace its rows by key or, without one, by the columns of the sum. If the statement fails, a resync records
the failure and keeps the rows, also at the retry. Outside a resync the applier stops if the replica has more rows than the primary had.

A table that had equal sums is emptied when a later missed statement makes a computed column its key or derives a column from one.
That ends the resync of `column_derived_from_computed_column_stops_resync`.

**Failed attempt.** Keeping the rows was not enough with a random key or none. Each replica's rows had keys of their own, so the other
replicas "confirmed" their absence and repair deleted them. A replica that has such rows in a table now confirms no absence in it.

**Rejected.** Comparing row counts with the WAL: it misses a changed byte. Delaying the resync's writes to a unique column: the
application's next insert evicts a row too.

**Cost.** Each copy reads the table once more during such a statement. A gap that writes a table and then gives it a volatile column needs an
operator if the table has no key or the column becomes the key, and so does such a statement that fails on stale rows.
A restored row has a negative number in a new `serial` column.

**What remains.** Damage in a column that the statement names, or outside a gap in any column but the key, counts as overwritten by the application.

**Test.** `TestMissedVolatileDefaultKeepsRowsThatThePrimaryLacks`, `TestStatementThatFailsOnSurplusRowsDoesNotEmptyTheTable`,
`TestRewriteWithoutResentRowsIsAMismatchUntilRepaired`, and three cases of `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`.
