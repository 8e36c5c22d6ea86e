# A page lost after a volatile default in a gap is deleted

**Found by.** The tester of the repair fixes, a model.

**How it showed.** A gap added a column with a volatile default to a table without a key, and the primary lost a page before the resync. The
replica had 293 of 400 rows, and the verdict was `match`. Its quarantine had the 400 earlier rows.

**Cause.** The summaries were equal at the statement, so the replica emptied the table. Nothing compares the summary's row count with the
WAL and the primary's rows afterwards.

**Open.** No fix has been tried. Keeping the rows would make each such resync need an operator. The row count of the summary could be
the base of the count of lost rows.

**Test.** `page_lost_after_volatile_default_in_gap_is_deleted.sh`, which is expected to fail.
