# Emptied nodes forgot a promotion, and two primaries accepted writes

Found by the core tester, a model. With two sites, the host of the only coordinator and of the promoted site's nodes lost
its disk. When the old primary returned, the topology went back to epoch 1, its start was confirmed, and every gateway
hid the rows of epoch 2. The same happens after a cutover whose source was cut off after its vote.

**Cause.** The coordinator's start and the confirmation of a primary took a node's cached topology for what its copy
knew. The database, whose fence had epoch 2, was never asked.

**Fix.** The nodes of each copy that can be a primary save every topology in `lagproof.topology_backup`, and read it
back. Both checks ask for that and for the fence, and refuse while a fence is ahead of the topology. Refusing alone
would have ended the migration, because the fence lacks the plan of a promotion. A cache stands in for a database that is
down only if it has once been compared with that database, and the copy is not the target of an undecided attempt.

**Rejected.** Reading the backup without a run ID from some node: a copy that `uninstall` left fenced would revive its
migration. So one node must have kept its data directory, as before.

**Cost.** One short connection and one asynchronous update for each change of the topology. A single coordinator member
also waits for a database in the two cases above.

A data directory can also be old. So the confirmation of a primary that restarted with its log stores needs agents whose
*process* has read its database. If an agent restarts while its database stays down, that primary waits as it does for a
silent agent. The coordinator does not wait then: an earlier epoch has no confirmed primary, and is replaced later.

**Tests.** `TestNodeWithAnEmptyDiskRecoversTheTopologyFromItsDatabase` in `internal/schema/topologybackup`, and
`TestStartIsNotConfirmedWhileAnotherFenceHasALaterEpoch` in `internal/changelog`.
