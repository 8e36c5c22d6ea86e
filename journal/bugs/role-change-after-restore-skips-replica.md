# A role change after a restore did not reach a replica that had been down

Found by the tester of the restore fixes, a model. It was a regression of [those fixes](../decisions/primary-continuity.md).

**Symptom.** A login that was disabled after the roll-forward stayed open on the returning replica, and `status` blamed
the primary.

**Cause.** A replica that saw a new `restore_id` took every change since its last synchronization for an effect of the
restore.

**Fix.** When it fences the primary, the log store saves the digests of its roles and settings in
`lagproof.restored_access`. Only a value that equals the saved one counts as reverted.

A change from before the backup that the replica had not received still looked like a reverted one, until the primary
[recorded its exports](role-change-before-fence-is-not-copied.md).

**Test.** `TestRoleChangeAfterARestoreReachesAReplicaThatWasDown`.
