# A missed statement fails on stale rows

**Found by.** The verification tester, a model.

**How it showed.** A gap cleaned a column and changed its type. The replicas failed the statement on their old rows, and
their resync never ended.

**Cause.** Missed statements run before the rows are corrected, and rows are not compared while the definitions differ.

**Fix.** In a resync, a statement that fails on values is tried on halves of the table, in subtransactions that are
rolled back. The rows that fail alone move to the quarantine, and the resync fetches them again. A failed index is
created again when the resync ends.

**Rejected.** Emptying the table, as the initial copy does: the replica's rows are the only witness of damage on the
primary, and the whole table would cross the network.

**Cost.** About two runs of the statement on a shrinking share for each bit of the table size. After 20 seconds, or 64
times the failed run, the remaining ranges that fail are removed whole, as is a range with duplicates. The replica
cannot witness damage in a removed row.

**Test.** `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`, case "statements that fail on stale rows", and
`TestStatementsInAResyncRemoveOnlyTheRowsThatTheyReject`.
