# A repair of the primary violates its constraints

**Found by.** The verification tester, a model.

**How it showed.** `repair --from REPLICA` restored lines of a deleted invoice, and a second row with one deferrable
primary key.

**Cause.** The write runs with `session_replication_role = replica`, which skips the triggers of foreign keys and
deferrable constraints.

**Fix.** Before the commit, repair checks its rows against the foreign keys in both directions and the deferrable unique
and exclusion constraints. It leaves out the rows that fail and writes the others. A later round retries them, so a lost
child follows its lost parent.

**Rejected.** Running the triggers would also run the application's, and cascade the delete that precedes each insert.

**Cost.** One query for each constraint under the table's lock. Lost rows that refer to each other in a cycle across
tables need SQL.

**Test.** `TestRepairOfThePrimaryObeysForeignKeysAndDeferrableConstraints`.
