# `lagproof resync` chooses the primary

**Found by.** The verification tester, a model.

**How it showed.** `resync --table` deleted from every replica 136 rows that the primary had lost, and exited with 0.

**Cause.** The command sent the primary as its donor, which repair takes for the operator's decision.

**Fix.** It sends no donor, and exits with 3 for rows that need a decision.

**Cost.** Like `repair`, it now waits for another replica to confirm the primary's row.

**Test.** `TestResyncCommandDoesNotChooseThePrimary`.
