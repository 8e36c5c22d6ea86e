# `promote` and a roll-forward rewound a `CYCLE` sequence whose every value has a row

Found by the tester of the latest schema fixes, a model. It was a regression of [the search for unused values](promote-wraps-cycle-sequence-into-live-rows.md).
A sequence at 100 of 9,999 continued at 9,999, 1, 2 and so on. Inserts failed on a partial unique index, and a ring buffer's upsert replaced its newest rows.

**Cause.** Every gap between the rows had the same length, and the last one was selected.

**Fix.** A gap does not count if it has no unused value, or if it is shorter than 1% of the cycle and more than 1% of it after the primary's sample, as
rollbacks leave them. If the longest gap does not count, the sequence skips at most half a cycle from the sample, and wraps around.

**Cost.** In such a table the rows do not show the sequence's state, so a sample that is more than half a cycle old looks current.

**Test.** `TestPromotionKeepsACycleSequenceOutOfItsRows`.
