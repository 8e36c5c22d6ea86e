# A failover at a cutover makes a delete a mismatch

**Found by.** The core tester, a model.

**How it showed.** The target failed over at the decision. A delete from a table without a key then became a mismatch,
and every replica waited.

**Cause.** The scan looked for the old primary's last commit in the new primary's WAL, so it was never complete and
counted the applier's writes.

**Fix.** The gap [starts at the opening transaction](clock-skew-makes-inserts-mismatches.md).

**Cost.** None.

**Test.** `TestGapAfterACutoverStartsAtTheOpeningOfTheNewPrimary`.
