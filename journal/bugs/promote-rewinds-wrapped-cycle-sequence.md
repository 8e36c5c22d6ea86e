# `promote` rewound a `CYCLE` sequence that had wrapped around

Found by the core tester, a model. The sequence was at 100 of 99,999, and the table had rows of the previous cycle. After `promote`, and after the
roll-forward of a restored primary, it issued 1, 2 and so on again.

**Cause.** The largest known value was taken for the latest.

**Fix.** Such a sequence moves from the primary's last sample, by at most half a cycle, and wraps around. Rows count only within that half.
That [wrapped other sequences into live rows](promote-wraps-cycle-sequence-into-live-rows.md), and was replaced.

**Cost.** Without any sample, and in the emergency SQL, the largest row still decides.

**Test.** `TestPromotionContinuesAWrappedSequenceAfterThePrimarysSample`.
