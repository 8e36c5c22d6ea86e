# A new primary restored to before its cutover repeated sequence values

A regression, found by the tester of the later restore fixes, a model. A sequence that fed no integer column went back by 49
million.

**Cause.** A replica has only the start value, and no reachable replica had a sample.

**Fix.** The cutover is then not repeated, and the copy stays closed.

**Cost.** That restore waits for a replica with a sample, or for the operator.

**Test.** `TestCutoverIsNotRepeatedWithADeviationOrAnUnknownSequenceValue` in `internal/changelog/rollforward`.
