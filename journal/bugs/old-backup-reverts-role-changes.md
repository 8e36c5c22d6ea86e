# A backup from before the upgrade reverted role changes

Found by the second tester of the restore fixes, a model.

**Symptom.** After the primary was restored from a snapshot of fe3df62, a replica accepted a disabled login and a replaced
password again. `status` had no finding.

**Cause.** The schema upgrade confirmed the restored server, so the replica adopted its roles before a store fenced it.

**Fix, cost and test.** See [the schema upgrade confirmed a restored primary](upgrade-confirms-restored-primary.md).
