# A command with an older file skipped a shard

Found by the tester of the operator's tools, a model.

**Symptom.** The operator's file lacked the second shard. `verify` exited with 0, and `uninstall --unfence-old-primary` stopped the
migration of both shards without verifying the second.

**Cause.** The commands took the shards from their file, and the topology did not list them.

**Fix.** The topology records the shards, and a command that reads it exits with 3 if its file lacks one.

**Cost.** None. Without a quorum, `verify` has no topology to compare with.

**Test.** `TestCommandsRefuseAConfigurationThatLacksAShard`.
