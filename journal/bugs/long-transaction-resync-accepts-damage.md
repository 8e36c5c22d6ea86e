# Without the WAL, a long transaction makes a resync accept damage

**Found by.** The verification tester, a model.

**How it showed.** A transaction was open in another database. After the loss of the slot and the WAL, a damaged row
that had been written meanwhile replaced every replica's.

**Cause.** The horizon was only the `xmin` of a snapshot.

**Fix.** The horizon holds the whole snapshot. A row is written if the snapshot does not contain its `xmin`. A snapshot
lists no subtransactions, so an `xmin` between its bounds that it does not list is unknown: the gap pass reads that row,
and a difference is a mismatch that either side can win.

**Rejected.** Listing subtransactions with `pg_xact_status` at each probe costs one call for each transaction of the
server.

**Cost.** If the WAL is gone, a write under a savepoint of a transaction that was open for over a second before the gap
needs the operator. A row that was written in the last two seconds before such a gap still counts as written in it.

**Test.** `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`.
