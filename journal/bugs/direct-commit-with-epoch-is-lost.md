# A failover lost the commit of a direct client that set an epoch

Found by the tester of the restore fixes, a model.

**Symptom.** With the standby down, a direct session with `lagproof.epoch` and `synchronous_commit = local` got its commit
acknowledged, and the failover lost it.

**Cause.** The fence took an epoch as the sign of a gateway, which waits for the standby itself.

**Fix.** The fence raises the setting for every client, so it no longer has to tell them apart.

**Cost.** A stamped write reads one more setting. A gateway session with `off` or `local` now waits for the standby in
PostgreSQL, like any other, and takes the fence's slower path once in each transaction. So do the benchmarks' loaders.

**Test.** `TestDirectWriteWaitsForTheSynchronousStandbyWhateverItsSetting`. The chaos test's planted durability bug now lowers
the setting in the function that checks it, because the fence undid the earlier edit.
