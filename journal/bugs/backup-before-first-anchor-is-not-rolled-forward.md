# A backup from just after a cutover was not rolled forward

Found by `TestNewPrimaryRestoredToBeforeItsCutoverStaysClosedAndLosesNothing`, which failed in about half of its runs under load.

**Symptom.** The restored primary stayed fenced with "it predates generation 1 of epoch 2".

**Cause.** A cutover's target has an anchor without a generation until its log store has logged `epoch_start` and written the next
anchor, about a second later. A backup from that interval named no point of the log. A build with an anchor interval of 8 s shows it.

**Failed attempt.** The first anchor was written with the first block instead of a second later. The test failed with that change too,
with the same message. It could only shorten the interval: the new primary accepts writes, and can be backed up, before any store acts.

**Fix.** The roll-forward takes the epoch's `epoch_start` marker as the anchor if the row of `lagproof.position` was written by that
marker's transaction. A backup from before the cutover has no such row, and stays closed.

**Cost.** None.

**Test.** `TestBackupBeforeTheFirstAnchorOfAnEpochIsRolledForward` in `internal/changelog`.
