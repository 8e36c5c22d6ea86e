# An insert under a savepoint stops a resync without WAL

**Found by.** The tester of the repair fixes, a model.

**How it showed.** A transaction inserted rows under a savepoint and committed in a gap whose WAL was removed. The
resync waited for an operator.

**Cause.** A snapshot lists no subtransactions, so their rows were unknown.

**Fix.** The horizon also has the IDs that `pg_xact_status` reports as in progress. A subtransaction has a higher ID
than its parent, so a probe checks only the new IDs and those above a transaction that has ended.

**Rejected.** Accepting any row that the replicas lack: it does not cover updates, and accepts a deleted row that a lost
write has brought back.

**Cost.** One more query for each checkpoint at which a writer is open, over at most 100,000 IDs. The horizon keeps 256
ranges of them; the others stay unknown. Rolled-back savepoints used to split those ranges, as a tester, a model, showed with a loop that has an
`EXCEPTION` block. A range now includes the aborted IDs that adjoin it, which no row has.

**Test.** `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`, case "savepoint without WAL", and
`TestOpenTransactionsHaveTheirSubtransactionsAndLocks`.
