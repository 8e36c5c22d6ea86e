# A long transaction makes damage look like a write of the gap

**Found by.** The tester who read the failure paths, a model.

**How it showed.** With a transaction open, rows that were inserted, verified and then damaged replaced the replica's
intact rows after a lost slot.

**Cause.** "Written in the gap" was a lower bound on `xmin`, which the oldest open transaction held back.

**Fix.** `walscan.Gap` returns the set of transactions and subtransactions that the gap committed in a table, as ranges.
The gap pass and repair both test membership. A commit whose first writes the scan may lack counts as a writer of every
table. Beyond 1,024 ranges the last are joined, because only the first transactions of a gap alternate with earlier
ones.

**Cost.** Up to 2,048 ranges for each table in the index's state and in the queries of its gap pass.

**Test.** `TestGapSaysWhatItKnows` and `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`.
