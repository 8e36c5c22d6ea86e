# A batch of large rows is never repaired

**Found by.** The tester of large sizes and load, a model.

**How it showed.** Eight rows of 140 MB timed out at each attempt, with 8 GB of memory.

**Cause.** The size of a batch was checked only after a statement had read up to 2,048 rows, and not at all in a table
without a key.

**Fix.** The first statement reads one row, and each discards the rows beyond 8 MiB as they arrive. A table without a
key keeps a prefix of 64 MiB during its scan.

**Cost.** A table without a key is scanned once for each 64 MiB. A replica's own rows of such a table, which it deletes,
are still bounded only by their number.

**Test.** `TestBatchOfLargeRowsAfterSmallOnesIsBoundedByBytes`.
