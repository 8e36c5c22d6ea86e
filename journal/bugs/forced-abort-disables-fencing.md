# The emergency SQL disabled every later fencing of its copy

Found by the cutover tester, a model.

**Symptom.** After `force_decision(N, 'aborted')` and a later promotion, the old primary kept acknowledging writes although its agent knew epoch 2.

**Cause.** `State.Resolve` ignored every topology in phase `forced`, and only the copy's next attempt replaced that phase.

**Fix.** The phase overrides one thing: the coordinator's commit of the same attempt, while that is the latest epoch. Any other epoch supersedes the copy.

**Cost.** None.

**Test.** `TestForcedAbortOverridesOnlyItsOwnAttempt`.
