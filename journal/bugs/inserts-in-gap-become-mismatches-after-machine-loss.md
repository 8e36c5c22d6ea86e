# Inserts become mismatches when the primary's machine is lost

**Found by.** The tester who checked the recorded history, a model.

**How it showed.** After a failover that lost the slot, the WAL and the agent's disk, acknowledged inserts were
mismatches of the primary, and every replica refused reads.

**Cause.** Without the index, only the WAL knew the gap's transactions, and no WAL was taken for no write.

**Fix.** Each second the verifier gives each replica a horizon that it has passed, which the replica's agent keeps in a
file. Repair decides by `xmin` against it, as the gap pass does.

**Rejected.** A table in the primary's database would add transactions to an idle server, and need a row for each
position at which a replica may stop.

**Cost.** One small request and one file write for each replica and second. If a replica's agent has lost that file too,
the rows are unknown and need the operator.

**Test.** `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`.
