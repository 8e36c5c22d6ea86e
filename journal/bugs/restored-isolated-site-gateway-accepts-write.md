# A restored and isolated site accepted writes through its gateway

Found by the tester of the known bugs, a model.

**Symptom.** The old site was cut off, and its servers and nodes were restored to before a cutover. Its gateway
acknowledged a write of epoch 1.

**Cause.** Nodes took their own restored topology as current when no other site answered.

**Fix.** Log stores that have restarted confirm the primary only after every replica's agent has reported its topology.

**Cost.** See [primary-continuity.md](../decisions/primary-continuity.md).

**Test.** `TestRestartedSiteAcceptsWritesOnlyAfterEveryReplicaHasAnswered/later_epoch`.
