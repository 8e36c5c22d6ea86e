# A frozen row's xmin is issued again in a gap

**Found by.** The tester who read the failure paths, a model.

**How it showed.** After 2^32 transactions, a damaged frozen row whose `xmin` fell into the gap was copied to the
replica.

**Cause.** Any `xmin` between the gap's oldest transaction and the present counted as written, and freezing keeps the
`xmin`.

**Fix.** The `xmin` must be that of a transaction that the WAL shows writing that table
([membership](long-transaction-spreads-damage-in-gap.md)). With the index kept, the WAL must also have written the row's
block, and the range ends with the gap.

**Cost.** None. SQL cannot tell that a row is frozen, so the coincidence remains possible if the WAL is gone, or if the
same ID wrote that table and its block cannot be used.

**Test.** `TestGapSaysWhatItKnows`.
