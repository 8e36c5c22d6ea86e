# Another owner's foreign key stops a repair of the primary

**Found by.** The tester of the repair fixes, a model.

**How it showed.** `repair --from REPLICA` failed with "permission denied" for a table with user code whose owner could
not read the other table of a foreign key.

**Cause.** The check read both tables as the owner of the repaired one.

**Fix.** Each table is read in its own statement, as its own owner.

**Cost.** One query for each partition of the other table.

**Test.** `TestRepairOfThePrimaryReadsEachTableOfAForeignKeyAsItsOwner`.
