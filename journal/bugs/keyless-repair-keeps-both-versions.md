# Restoring an updated row without a key keeps both versions

**Found by.** The developer of the repair fixes, a model, by reading.

**How it showed.** The application updated a damaged row of a table without a key. `repair --from REPLICA` then put the
old version beside the new one.

**Cause.** Without a key, nothing connects the absent intact row with the update of its damaged version.

**Fix.** The primary's digest index notices a delete or update of a row that it does not have, or has marked as damaged.
Until a later scrub finds no damage, restoring absent rows of that table needs `--restore-deleted`, and the message says
why.

**Cost.** An operator decides, also for other lost rows of that table.

A tester, a model, then showed that an agent that loses its disk forgets the mark, but not the mismatch. The backup of the mismatches now
names the marked tables, for as long as the primary has an open mismatch.

**Failed attempt.** Asking for the option whenever the index is newer than the difference covered the forgotten mark, but
refused the ordinary repair in `TestRepairOfUnreadablePagesAndInvalidValuesInATableWithoutAKey`.

**Test.** `TestRepairOfThePrimaryRestoresOnlyCurrentRows`.
