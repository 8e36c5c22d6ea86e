# `promote` and a roll-forward wrapped a `CYCLE` sequence into live rows

Found by the tester of the cutover fixes, a model. A sequence at 60,000 of 99,999 had never wrapped. It continued at 10,000, and issued 50,000 values that
rows had.

**Cause.** The [fix for a wrapped sequence](promote-rewinds-wrapped-cycle-sequence.md) skipped up to half a cycle, whatever rows were there.

**Fix.** The sequence continues in the longest run of values that no row has, between the primary's sample and the end of the range, and skips at most half
of that run. The search starts over at the beginning of the range only if nothing is left.

**Rejected.** Half of the steps before the wrap can end in the previous cycle's rows. The first run after the sample can be empty, because rows are newer
than the sample. The longest run of the whole cycle can be behind the sample, where rows were deleted.

**Cost.** One more query for each such sequence, which sorts the rows that are ahead of the sample. The preview reads no rows, so its value can differ.
Near the end of the range the margin is small, as for any other sequence.

**Test.** `TestPromotionKeepsACycleSequenceOutOfItsRows`.
