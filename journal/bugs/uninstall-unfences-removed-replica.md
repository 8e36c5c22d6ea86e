# `uninstall --unfence-replicas` unfenced a removed site without a match

Found by reading, by a reviewer, a model. The command promises that every copy matches first.

**Cause.** The verdict covers the participating sites, and the flag every site of the configuration.

**Fix.** A removed replica keeps its fence unless `--allow-unverified` is set too, and the output says so. A source that `finish` has removed still needs only
`--unfence-old-primary`: it is expected to be out of date.

**Test.** `TestRemovedReplicaIsUnfencedOnlyIfUnverifiedIsAllowed`.
