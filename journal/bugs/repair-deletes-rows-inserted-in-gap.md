# The advised repair deletes rows that a gap inserted

**Found by.** The verification tester, a model.

**How it showed.** A gap without WAL created a partition and inserted 100 rows. `repair` advised `--from REPLICA`, which
deleted them from the primary.

**Cause.** Missing WAL counted as no write, and only absent rows had a guard.

**Fix.** One classifier says whether the gap wrote a row: written, not written or unknown. A resync needs the first, a
repair of the primary the second. On unknown, `repair` says that the evidence is missing and recommends no side;
`--revert-written` is the explicit choice. The [replica's
horizon](inserts-in-gap-become-mismatches-after-machine-loss.md) ends this resync by itself.

**Cost.** None.

**Test.** `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`.
