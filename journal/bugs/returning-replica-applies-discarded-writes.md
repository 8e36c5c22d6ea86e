# A returning replica applied transactions that a promotion had discarded

Found by the core tester, a model.

**Symptom.** A site was lost, rejoined and became the primary again. A replica that returned at a position of the first
epoch applied 10,000 discarded rows, and reported positions that are not in the log.

**Cause.** The site's stores keep the discarded changes for `lost-changes`. A follower was limited to the final position
only while it was below it.

**Fix.** A follower whose next position lies in the range that a promotion skipped asks no store for it. It continues in the
next generation if it is exactly at the final position, and otherwise resynchronizes.

**Cost.** None.

**Test.** `TestFollowerReceivesNothingThatAPromotionDiscarded`.
