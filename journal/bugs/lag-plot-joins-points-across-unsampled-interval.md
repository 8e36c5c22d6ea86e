# The lag plot drew a line across an interval without samples

Found by the operator tester, a model, after every coordinator was paused for 21 s.

**Cause.** The plot left a gap only at a sample without a value.

**Fix.** The history gets such a sample wherever two neighbours are further apart than 17 s plus the plot's resolution. For that, samples
are now merged by time; merged by count, the idle part of a long history would have looked like gaps.

**Test.** `TestHistoryHasThePeaksOfEveryNodeAndMarksUnsampledIntervals` and `TestLongHistoryWithUnevenSamplesHasNoGap`.
