# A role change between a restore and its fence reached no replica

Found by the second tester of the restore fixes, a model. It was a regression of [those fixes](../decisions/primary-continuity.md).

**Symptom.** A login that was disabled on the restored primary before the nodes started stayed open on the replica, and
`status` said that the primary had lost the change.

**Cause.** The state at the fence stood for the state of the backup.

**Fix.** A replica holds back a value only if it has received a later one than the backup's
[own record](rolled-forward-primary-accepts-disabled-login.md) shows. The remedy no longer assumes a direction.

**Cost.** A change that was made just before the backup and undone after it, with no export between, now reaches the
replicas.

**Test.** `TestRoleChangeBetweenARestoreAndItsFenceIsKept`.
