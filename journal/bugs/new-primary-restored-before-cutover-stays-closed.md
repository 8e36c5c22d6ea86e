# A new primary restored to before its cutover stayed closed without a remedy

Found by the tester of the operator's tools, a model.

**Symptom.** Every copy was fenced as a replica, and `status` said only that the fence did not reflect the epoch.

**Cause.** A replica's fence opens only from phase `ready`, and the roll-forward handles only a copy that is a primary.

**Fix.** Only the diagnosis: the blocker names the cause, and two remedies that lose no logged transaction. The copy is
still [not rolled forward](new-primary-restored-before-cutover-is-not-rolled-forward.md).

**Cost.** None.

**Test.** `TestPrimaryRestoredToBeforeItsCutoverHasABlockerWithARemedy`.
