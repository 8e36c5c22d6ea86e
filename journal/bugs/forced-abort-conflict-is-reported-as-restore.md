# `status` took a conflicting forced decision for a restore

Found by the tester of the core, a model.

**Symptom.** After `force_decision(N, 'aborted')`, the coordinator returned with a commit. `status` said that the target was restored from a backup, and advised
a promotion, which would give up the source's later writes.

**Cause.** The diagnosis of a restore looked only for a primary with a replica's fence.

**Fix.** A fence that contradicts the coordinator's decision on the same attempt, in either direction, is named as that conflict, with the manual's remedy.

**Test.** `TestForcedDecisionThatTheCoordinatorContradictsIsNamedAsAConflict`.
