# One of many equal rows stalls a repair

**Found by.** The tester of large sizes and load, a model.

**How it showed.** One missing row among 100,000 equal ones stopped the applier and wrote gigabytes of temporary files.

**Cause.** Each duplicate was passed as a deletion, and joined with every stored duplicate.

**Fix.** Equal rows are passed once, so the work is linear.

**Cost.** All duplicates of that row are still transferred, quarantined and inserted again.

**Test.** `TestRepairOfOneOfManyEqualRows`.
