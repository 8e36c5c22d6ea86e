# A restored old primary accepted writes of the old epoch

Found by the tester of the known bugs, a model.

**Symptom.** After a cutover, the old primary was restored while its agent was down. It acknowledged a write with
`lagproof.epoch = 1` at once.

**Cause.** Only writes without an epoch waited for the confirmation of a server start.

**Fix.** Every write waits.

**Cost.** See [primary-continuity.md](../decisions/primary-continuity.md).

**Test.** `TestEveryWriteWaitsForAConfirmationAfterARestart`.
