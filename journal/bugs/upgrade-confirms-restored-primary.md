# The schema upgrade confirmed a restored primary

Found by the second tester of the restore fixes, a model. It was a regression of [those fixes](../decisions/primary-continuity.md).

**Symptom.** A former primary that was restored from a snapshot of fe3df62 acknowledged direct writes for up to 0.2 s
after its schema upgrade. They never reached the new primary.

**Cause.** The upgrade confirmed the running server without evidence, which also skipped the survey of the other sites.

**Fix.** The upgrade leaves a primary unconfirmed unless `confirmed_start` or the anchor names this run. A store of this
release does not check an old schema, so if it writes the run's first anchor, it sets `is_start_unchecked` there. The
leader reads the confirmation before each anchor, and repeats its check if the upgrade has left none.

**Cost.** If no node of the earlier release has seen this run, writes wait after the upgrade as after any restart, and up
to 1 s longer. An agent of 084bbd8 cannot answer the survey, so a primary that restarted together with its stores then
needs upgraded replicas or `confirm_start`. The leader sends two more queries a second.

**Not solved.** Until its upgrade, such a backup has the fence of its release. A node of that release that runs after the
restore still counts as evidence.

**Test.** `TestSchemaUpgradeConfirmsOnlyARunThatAnEarlierReleaseChecked`.
