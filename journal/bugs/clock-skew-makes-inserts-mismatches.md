# Clock skew at a cutover makes inserts mismatches

**Found by.** The core tester, a model.

**How it showed.** The target's clock was a minute behind, and it failed over at the decision and lost its slot. Five
acknowledged inserts became mismatches, and the advised repair deleted them.

**Cause.** The gap's start was the old primary's last commit time, and the new primary's earlier-looking commits were
skipped.

**Fix.** If a replica stopped at the position at which the primary opened, the gap starts at the opening transaction.
That is the `xmin` of the primary's row in `lagproof.position`, and it also serves as the horizon.

**Cost.** None. A replica that also missed writes of the old primary has no complete evidence, and may need the
operator.

**Test.** `TestGapAfterACutoverStartsAtTheOpeningOfTheNewPrimary`.
