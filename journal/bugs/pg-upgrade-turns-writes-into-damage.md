# pg_upgrade turns writes into mismatches

**Found by.** The tester of the operator's tools, a model.

**How it showed.** Rows were written while the nodes were stopped, and `pg_upgrade` then discarded the WAL. Each write
became a mismatch of the primary.

**Cause.** With a new index, inserts and updates needed the WAL as evidence.

**Fix.** The [replica's horizon](inserts-in-gap-become-mismatches-after-machine-loss.md) decides them, because
`pg_upgrade` keeps transaction IDs.

**Cost.** None. Deletes in that gap still need the operator.

**Test.** `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`, whose case "lost machine" has neither WAL nor index, and
`TestWritesBeforePgUpgradeOfThePrimaryReachTheReplica`.
