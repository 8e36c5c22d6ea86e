# A repeated `cutover` exited with 0 while the primary's database was down

Found by the cutover tester, a model.

**Cause.** The agent answered with its last successful observation of the fence, however old.

**Fix.** It reads the fence again. That query follows the opening, so it does not lengthen the pause.

**Test.** `TestCutoverLeavesNothingThatCommitsThroughTheFence`.
