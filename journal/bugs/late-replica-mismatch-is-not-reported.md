# A late replica has no mismatch reported

**Found by.** The reviewer of the manual's promises, a model.

**How it showed.** A replica stayed further behind than `verify.max_checkpoint_age`. A changed row was never reported.

**Cause.** The primary released each checkpoint by its age, just before the replica reached it.

**Fix.** The age releases no checkpoint that a replica needs while that replica advances: within that age plus 45 s it has been
compared, or has passed a checkpoint that was already released.

**Cost.** The primary's digest index keeps the history of a slow replica's whole lag. The tester of the repair fixes, a model, found by
reading that the verifier put no bound on it. A checkpoint is now released at `verify.history_retention`, if that is the greater age.

**Test.** `TestOldCheckpointsAreKeptWhileALateReplicaAdvances`.
