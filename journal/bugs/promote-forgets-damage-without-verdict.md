# `promote` forgets damage that was overwritten after the last comparison (open)

Noted by the developer of [the earlier fix](promote-drops-overwritten-mismatch.md), a model. A scrub finds a damaged row of the primary, whose agent
then stops. The application updates the row, the mirror delivers that update, and the site is lost. Every copy has the damaged value, and no mismatch
is open after the promotion. `promote` warns of the table's `preserved` rows, which have the intact version.

**Cause.** Only the primary's verifier learns that a mismatch has become `overwritten`, and the replicas keep no other mismatch.

**Failed attempt.** The replicas kept every open mismatch of the primary, and a promotion inherited each as `overwritten`. The script passed. But without
the update, when no surviving copy had the damage, the promoted copy had a false mismatch, which blocks a cutover. That is the usual case when a damaged
primary is replaced. It also does nothing if the agent stops before its first comparison.

**Not built.** The applier could mark a `preserved` row when a later change has its key, and an acceptance or a repair would have to clear that mark
through the log.

**Test.** `cutover/promote_forgets_damage_without_verdict` in `test/knownbugs`, expected to fail.
