# A promotion ended an `overwritten` mismatch

Found by the core tester, a model. The application had updated a damaged row of the primary. After `promote`, no mismatch was open, and a cutover succeeded
without `repair --accept-overwritten`.

**Cause.** The mismatch was stored with the primary's agent and in its database, and both are lost. If the old site returned, the mismatch was
imported as history of a replica, which blocks nothing.

**Fix.** The verifier sends the primary's `overwritten` mismatches to each replica, which stores them in its `lagproof.mismatch_backup`. After a
promotion the new verifier opens each that it or a reachable survivor has as its own, with a new identifier, before it compares anything. `promote` also names each table of which a
survivor has `preserved` rows. Those remain after an acceptance, so they cannot block.

**Failed attempt.** Imported `overwritten` mismatches were made to block too. But the old site's ledger never learns of an acceptance, and an interrupted
import can leave an open incident that no acceptance closes, so that could have blocked every later cutover.

**What remains.** The backup is asynchronous: a write that the verifier had not yet compared when its site was lost leaves only the warning of `promote`. Other open
mismatches are not inherited: the promoted copy does not have the primary's wrong row, and the next comparison finds that of a replica again. A returning old site
lists its mismatch a second time, and `repair --accept-overwritten` closes that too.

**Tests.** `TestOverwrittenMismatchOutlivesAPromotion`, `TestPromotionEndsAtTheHighestPositionThatTheTargetCanReach`.
