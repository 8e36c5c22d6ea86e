# Without a quorum, `verify` did not notice a missing shard

Found by reading the code, after [a related fix](stale-coordinator-cuts-over-one-shard.md).

**Symptom.** With a file that lacked a shard and no coordinator quorum, `verify` reported a match of the other shards and exited with 0.

**Cause.** The command compared its file only with a topology that it had read from the quorum.

**Fix.** Without one, every command that calls a primary first compares its file with the topology that the primary's agent has cached.

**Test.** `TestVerifyWithoutAQuorumRefusesAConfigurationThatLacksAShard`.
