# A restored primary reverted role changes on every replica

Found by the apply tester, a model.

**Symptom.** After a roll-forward, a disabled login and a leaked password worked again on the replica, and `status`
showed nothing.

**Cause.** The log has no roles. Replicas took the backup's roles for new changes of the primary.

**Fix.** An unconfirmed primary exports no roles, and fencing it changes `lagproof.restore_id`. A replica that sees a
new value keeps each property that the primary has changed since the last synchronization, and names it until the two
are equal or the primary changes it again.

**Cost.** The primary itself still accepted the old password. Copying roles back was first rejected, because a replica's
own roles and settings differ on purpose; [a later fix](rolled-forward-primary-accepts-disabled-login.md) does it.

**Test.** `TestRestoredPrimaryDoesNotRevertRoleChanges`.
