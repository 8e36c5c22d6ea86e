# A new primary restored to before its cutover reopens with repaired damage

A regression, found by the tester of the later restore fixes, a model. It served rows that a later repair had corrected, and an
update carried one to the replica.

**Cause.** The repairs of a replica are not in the log, and the repeated cutover does not repeat the match.

**Fix.** Only in part: a backup with rows in `lagproof.deviation` stays closed. Silent damage needs a match before the fence
opens, which has not been attempted.

**Cost.** Such a backup needs the operator.

**Test.** `restore/restored_target_reopens_with_repaired_damage` in `test/knownbugs`, expected to fail. For the refusal,
`TestCutoverIsNotRepeatedWithADeviationOrAnUnknownSequenceValue` in `internal/changelog/rollforward`.
