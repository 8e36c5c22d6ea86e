# A role change after a restore did not reach a replica that had been down

Found by the tester of the restore fixes, a model. It was a regression of [those fixes](primary-continuity.md).

**Symptom.** A login that was disabled after the roll-forward stayed open on the returning replica, and `status` blamed
the primary.

**Cause.** A replica that saw a new `restore_id` took every change since its last synchronization for an effect of the
restore.

**Fix.** When it fences the primary, the log store saves the digests of its roles and settings in
`lagproof.restored_access`. Only a value that equals the saved one counts as reverted.

**Not solved.** A change from before the backup that the replica had not received looks the same as a reverted one. It
is named in `status` and not copied.

**Test.** `TestRoleChangeAfterARestoreReachesAReplicaThatWasDown`.
