# A new primary restored to before its cutover reopened with repaired damage

A regression, found by the tester of the later restore fixes, a model. It served rows that a later repair had corrected, and an
update carried one to the replica.

**Cause.** The repairs of a replica are not in the log, and the repeated cutover did not repeat the match.

**Failed attempt.** Refusing a backup with rows in `lagproof.deviation` missed silent damage.

**Fix.** [The repeated cutover](new-primary-restored-before-cutover-is-not-rolled-forward.md) was removed, and the copy stays closed.

**Cost.** Every backup from before the cutover needs the operator.

**Test.** `TestNewPrimaryRestoredToBeforeItsCutoverStaysClosedAndLosesNothing` in `test/e2e`.
