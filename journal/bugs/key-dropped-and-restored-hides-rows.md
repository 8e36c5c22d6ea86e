# A key that one transaction drops and restores hides rows

**Found by.** The verification tester, a model.

**How it showed.** A transaction dropped a primary key, inserted new versions of ten rows, deleted the old ones and
added the key again. `verify` then matched at 990 of 1,000 rows, and missed a delete on a replica.

**Cause.** The index applied the changes of the keyless interval by the old key, so the delete of an old version removed
the new one. The fingerprint after the commit equalled the one before.

**Fix.** A change with full identity to a keyed table without it drops the digests of that table. Under `REPLICA
IDENTITY FULL` the stream looks the same with and without the key, so there the fingerprint has the OID of the key's
index.

**Rejected.** The index's OID in every fingerprint: each `REINDEX CONCURRENTLY`, which repair itself runs, would read
the whole table.

**Cost.** A table with `REPLICA IDENTITY FULL` is indexed again when its key's index is replaced, also by `REINDEX
CONCURRENTLY`.

**Test.** `TestKeyThatATransactionDropsAndRestoresHidesNoRow`.
