# The dashboard estimated the copy's duration at 0%

Found by the operator tester, a model. The page said "about 6 h left" where `status` gave no estimate.

**Cause.** Only the text of `status` omitted an estimate that rests on less than 1% of the data.

**Fix.** The dashboard's overview omits it too, for sites and for copies.

**Test.** `TestOverviewHasNoEstimateAtZeroPercent`.
