# A backup from just after a cutover was not rolled forward (open)

- **Found by** `TestNewPrimaryRestoredToBeforeItsCutoverStaysClosedAndLosesNothing`, which fails now and then under load.
- **Symptom.** The restored primary stayed fenced with "it predates generation 1 of epoch 2".
- **Cause.** By that message, the backup had no anchor of the new epoch. That is inferred, not shown.
- **Failed attempt.** The first anchor was written with the first block instead of a second later. The test failed with that change too, for a
  reason that was not examined, so the change was dropped.
