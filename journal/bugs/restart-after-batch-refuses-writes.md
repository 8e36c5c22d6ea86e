# A crash during a large transaction stopped writes for half a minute

Found by the tester of the restore fixes, a model. It was a regression of [those fixes](../decisions/primary-continuity.md).

**Symptom.** The primary crashed with 12 million uncommitted rows, and then accepted no write for 29 to 37 s.

**Cause.** The log ended with a checkpoint marker that neither the anchor nor `lagproof.logged_lsn` covered. The only
proof left was to decode the slot from its `restart_lsn`, through the whole aborted transaction.

**Fix.** Every block now advances `logged_lsn`, also one of only markers, so the proof is one query. That change had
already been made for another symptom of the same cause. With it the first write succeeded after 0.2 s.

**Cost.** One small commit for each checkpoint marker.

**Test.** `TestPrimaryThatOnlyLostItsSlotProvesThatItHoldsTheLog` requires the proof for a last marker without any slot.
