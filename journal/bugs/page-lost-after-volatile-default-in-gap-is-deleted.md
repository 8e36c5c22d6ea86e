# A page lost after a volatile default in a gap is deleted

**Found by.** The tester of the repair fixes, a model.

**How it showed.** A gap added a column with a volatile default to a table without a key, and the primary lost a page before the resync. The
replica had 293 of 400 rows, and the verdict was `match`. Its quarantine had the 400 earlier rows.

**Cause.** The summaries were equal at the statement, so the replica emptied the table. Nothing compares the summary's row count with the
WAL and the primary's rows afterwards.

**Fix.** The replica records how many rows it clears, and now quarantines them also when a later statement makes it clear the table.
If the primary has fewer rows than that count plus the inserts and minus the deletes in its WAL, its rows become mismatches.
`repair --from REPLICA` refuses them with every option, because it would empty the primary's table, and names the quarantine.

**Rejected.** Keeping the rows: later statements of an ordinary migration, such as `SET NOT NULL` after a backfill, would fail on them.

**Cost.** One count of the table on each side. A delete after such a statement needs an operator if its WAL is gone or if it is in the
transaction of a rewrite.

**What remains.** A mismatch needs a row, so the loss of every row that the gap left in the table is not reported
(`only_page_lost_after_volatile_default_in_gap_is_deleted.sh`). A count also misses a changed value
(`value-damaged-after-volatile-default-in-gap-spreads.md`), and a loss that inserts without WAL make up for.

**Test.** `TestVolatileDefaultInAGapHidesNoLaterDamage`.
