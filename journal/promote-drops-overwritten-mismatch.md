# A promotion ended an `overwritten` mismatch in silence (named, not fixed)

Found by the core tester, a model. The application had updated a damaged row of the primary. After `promote`, no mismatch was open, and a cutover succeeded
without `repair --accept-overwritten`.

**Cause.** The mismatch is stored with the primary's agent and in its database, and both are lost.

**Change.** `promote` names each table of which a survivor has `preserved` rows in its quarantine. Those rows are the only evidence that survives. They
also remain after an acceptance, so they cannot block.

**What remains.** The mismatch does not stay open: `cutover/promote_drops_overwritten_mismatch.sh` in `test/knownbugs`.

**Test.** `TestPromotionEndsAtTheHighestPositionThatTheTargetCanReach`.
