# A foreign key check runs another owner's function as lagproof

**Found by.** The tester of the repair fixes, a model.

**How it showed.** During `repair --from REPLICA`, the function of an expression index on the other table of a foreign
key ran as the role `lagproof`.

**Cause.** One statement read both tables, and only the repaired table decided whether it ran as an owner.

**Fix.** Each table, and each partition, is read in its own statement, as its owner if it has user code. Values pass
between the statements as text and are cast to their base types, so no domain constraint runs as the other owner.

**Cost.** One query for each partition of the other table, under the repaired table's lock.

**Test.** `TestRepairOfThePrimaryReadsEachTableOfAForeignKeyAsItsOwner`.
