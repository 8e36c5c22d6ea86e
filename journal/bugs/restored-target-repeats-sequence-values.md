# A new primary restored to before its cutover repeated sequence values

A regression, found by the tester of the later restore fixes, a model. A sequence that fed no integer column went back by 49
million.

**Cause.** A replica has only the start value, and no reachable replica had a sample.

**Fix.** [The repeated cutover](new-primary-restored-before-cutover-is-not-rolled-forward.md) was removed, and the copy stays closed.

**Cost.** Every backup from before the cutover needs the operator.

**Test.** `TestNewPrimaryRestoredToBeforeItsCutoverStaysClosedAndLosesNothing` in `test/e2e`.
