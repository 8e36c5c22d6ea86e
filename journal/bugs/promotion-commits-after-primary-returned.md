# A promotion committed after the old primary had returned

Found by the review of [the limits of the design](../decisions/limits-of-the-design.md), by a model.

**Symptom.** The old primary came back while the survivors were catching up, and acknowledged a write. `promote` still
committed, and the write was lost.

**Cause.** Only the preview tested that the primary was unreachable, and an attempt can take any time.

**Fix.** Just before the commit, the driver asks the agents and log stores of the old site to read their fence. An answer
aborts the attempt for good.

**Cost.** Up to 2 s more for a promotion, if the old site drops packets.

**Not solved.** A database that returns without any of its nodes is not seen, because a node connects only to its own
site's PostgreSQL. Nor is one that returns after that test.

**Test.** `TestPromotionIsRefusedIfThePrimaryReturnsBeforeItsCommit`.
