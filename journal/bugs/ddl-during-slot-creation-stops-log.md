# A table rewrite during the creation of a slot stopped the log for good

Found by `make chaos`, in seed 5004 of family `mixed`.

**How it showed.** A failover lost the slot, and an `ALTER TABLE ... TYPE` committed 26 ms before the new slot became consistent. Every attempt to read
that slot then failed with "could not map filenode", so no replica got a change and there was no verdict. The primary kept accepting writes.

**Cause.** PostgreSQL does not record a catalog change that commits while a new slot still waits for its first transactions. A transaction that writes the
table before the slot is consistent, and commits afterwards, is decoded with a catalog that lacks the new file. lagproof retried that error without end.
This reading of the server's behaviour rests on the test's order of transactions, which repeats the error every time, and not on its source.

**Fix.** The error counts as a lost slot. The store creates another one and starts a generation, and the replicas resynchronize.

**Cost.** One more resync. DDL that rewrites nothing raises no error; see `ddl-during-slot-creation-loses-values.md`.

**Test.** `TestSlotThatMissedDDLDuringItsCreationHasLostContinuity` in `internal/changelog/capture`, which failed without the fix.
