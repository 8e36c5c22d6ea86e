# The old primary could not be confirmed if the target was lost just after the decision

Found by the cutover tester, a model.

**Symptom.** `promote` to the old primary failed with "has no checkpoint", although its rows equalled those of both other sites.

**Cause.** Its hasher left the log for its own slot only at the first change of the next epoch, which never came.

**Fix.** It also switches once its index is at a final marker and the copy is a replica at exactly that position.

**Test.** `TestOldPrimaryIsConfirmedIfTheTargetIsLostBeforeItOpens`.
