# A coordinator with an older configuration cut over one shard of two

Found by the tester of the operator's tools, a model.

**Symptom.** A shard was added to the file before `start`, and the coordinator node kept running. The cutover committed without
that shard. Both of its copies became replicas, and the target had 0 of 200 acknowledged rows.

**Cause.** The driver took the shards and gateways from its own file, and nothing compared the files of two nodes.

**Fix.** `start` records the shards in the topology. The driver begins, and `CommitCutover` commits, only with all of them, and commands
refuse a file that lacks one. Each node also reports its shards and gateways. Other shards, or a coordinator that lacks a gateway, block a
cutover. That comparison also covers a migration that an earlier release started, whose topology has no shards.

Comparing whole files was rejected: adding a gateway would then need a restart of every other gateway.

**Cost.** After a gateway is added, the coordinator nodes must restart before a cutover. A gateway that both the command's file and the
coordinators' lack is still unknown, and only the fence stops it. Exclusions are not recorded.

**Tests.** `TestCommitNeedsAFinalPositionOfEveryShard`, `TestConfigurationWithoutAShardOrAGatewayBlocksACutover`.
