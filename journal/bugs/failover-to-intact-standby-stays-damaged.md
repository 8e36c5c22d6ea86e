# A row stays damaged after a failover to an intact standby

**Found by.** The verification tester, a model.

**How it showed.** The intact row was listed as `overwritten`. A later fault of a replica was blamed on the primary, and
only the faulty replica was accepted as donor.

**Cause.** Nothing cleared the mark in the digest index, and the ledger took any end without a repair command for an
overwrite.

**Fix.** At a checkpoint where all copies match, each copy clears the marks of the rows that are unchanged since. A
mismatch ends as `repaired` if storage, not a write, has
given the primary the version that the replica had.

**Cost.** One scan of a table's digests after damage, and one request for each replica every 2 s.

**Test.** `TestFailoverToAnIntactStandbyRepairsThePrimary`.
