# The emergency SQL continued a wrapped `CYCLE` sequence after its largest row

Found by a model, by reading. On a replica, the sequence continued near the end of its range, wrapped, and repeated the values of the newest rows.

**Cause.** Only a promotion [looked for unused values](promote-wraps-cycle-sequence-into-live-rows.md), in Go, and a replica did not save the
primary's sample of a sequence that feeds an integer column.

**Fix.** That search is now the SQL function `find_unused_range`, which both use, and the sample of a `CYCLE` sequence is saved. The script warns
if the result is not the furthest row. Without unused values, it skips up to half a cycle.

**Limit.** A replica without a sample behaves as before. So does a sequence that also feeds another type, which the script already names as an estimate.

**Test.** `TestReleasedCycleSequenceContinuesInItsUnusedValues`.
