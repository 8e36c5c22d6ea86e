# A missed statement fails on stale rows

**Found by.** The verification tester, a model.

**How it showed.** A gap cleaned a column and changed its type. The replicas failed the statement on their old rows, and
their resync never ended.

**Cause.** Missed statements run before the rows are corrected, and rows are not compared while the definitions differ.

**Fix.** A failed index is created again when the resync ends. Any other statement still waits for an operator.

**Failed attempt.** The statement was tried on halves of the table, and the rows that failed moved to the quarantine. That
lost rows, and was undone; see [missed-statement-evicts-lost-rows.md](missed-statement-evicts-lost-rows.md).

**Rejected.** Emptying the table, as the initial copy does: the replica's rows are the only witness of damage on the
primary, and the whole table would cross the network. Retrying every statement when the resync ends: a conversion with
`USING` would run on rows that are already converted.

**Test.** `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`, case "index that fails on stale rows", and the known-bug script
`repair/missed_ddl_on_stale_rows_stops_resync.sh`.
