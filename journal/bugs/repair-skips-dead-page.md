# A repair that writes rows skips dead pages

**Found by.** The tester of the known issues, a model.

**How it showed.** `repair --from REPLICA` exited with 0 and left another table unreadable.

**Cause.** Dead pages were dropped only by a request that had repaired nothing, and failures were only logged.

**Fix.** A request also drops them when it has repaired every row, and lists each table that keeps one, with exit status
3.

**Cost.** None.

**Test.** `TestOneRepairRestoresLargeRowsAndDropsADeadPage`.
