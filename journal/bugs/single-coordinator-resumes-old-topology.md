# The only coordinator resumed from an old disk

A known limit, which the tester of the known issues, a model, reproduced and found to be worse than described.

**Symptom.** The member returned with a disk from before a cutover while the other nodes were silent. After 30 s it named the old primary
and accepted updates. Their revisions then outranked the true topology on every node, and no copy accepted the gateways' writes.

**Cause.** Silence counted as an answer, and states were ordered by revision alone.

**Fix.** A member that compares its disk with no other member's waits for the agent or a log store of each copy that can be a primary,
or for `region remove --force-quorum`. States are also ordered by epoch first, and etcd stores a later epoch above its own revision.
`status` names no primary while neither a quorum nor a node of a copy answers.

Waiting for every agent was rejected: the loss of an agent's host, which is an ordinary failover, would then need an operator.

**Cost.** A single member that restarts while such a copy has no running node has no quorum until one returns. Writes need none.

**Tests.** `TestOnlyMemberWaitsForEachCopyThatCanBeAPrimary`, `TestLaterEpochReplacesMoreRevisionsOfAnOldDisk`, `TestPrimaryIsUnknownWithoutAQuorumOrACopy`.
