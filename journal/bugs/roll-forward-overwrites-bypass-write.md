# A roll-forward overwrote a superuser's write

Found by the tester of the restore fixes, a model. It was a regression of [those fixes](../decisions/primary-continuity.md).

**Symptom.** After a failover to an asynchronous standby, an update with `lagproof.bypass_fence` was replaced by an
older logged value, and `verify` matched.

**Cause.** Runs of the server were ordered by their start times. A promoted standby can have started before its primary,
so its write counted as earlier than the anchor.

**Fix.** Each confirmation clears `lagproof.bypass_run`, and any value other than the anchor's run then means a later
write. Comparing timelines was rejected: a backup can first run as a primary on the anchor's timeline.

**Test.** `TestBypassOnAStandbyThatStartedBeforeItsPrimaryIsNotOverwritten`.
