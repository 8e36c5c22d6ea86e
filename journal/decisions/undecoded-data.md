# Large objects and unlogged tables

**Problem.** Logical decoding omits both, so `start` refused them, and a large object that was created later reached no region.
An old billing database could not move. Both must be copied ahead, followed, and proved equal within the pause.

## One mechanism

Each agent keeps an index of digests of its own copy, and a journal of the keys that changed. A replica follows the primary's journal.
The pause compares one additive sum for each collection. Only the way to find changes differs between the two kinds.

| Option | Result |
|---|---|
| Triggers on the catalogs | They never fire; see [statements-without-a-trigger](statements-without-a-trigger.md). |
| Decoding object IDs from WAL records | Not built. A delete has no tuple, an update omits the unchanged prefix, and a page image can be compressed in three ways. |
| A map from each block of `pg_largeobject` to its objects | Not built: its memory follows the bytes. |
| **Row locations from the WAL, resolved by a query** | Each write leaves a visible row at a logged location, except an unlink, for which one map of `pg_largeobject_metadata` suffices. It needs `SELECT` on `pg_largeobject`. |
| Hash trees between the sites | Not built: a descent costs round trips in the pause. The journal needs one, with the changed items inline. After a cutover a third site fetches a whole listing, which took 5 to 7 s for a million objects. |
| Hashing an unlogged table in each round | Not built: the earlier measurement of 210,000 rows/s would allow about 100,000 rows. |
| **Listing `(ctid, xmin)`, and hashing only new rows** | 0.37 µs a row on each side. |

A direct `DELETE FROM pg_largeobject` causes a full scan, but is missed if its transaction also writes an object through the functions.

## Measurements

Three virtual cores of a machine with a load average of 200, so the times are upper bounds. `go test ./internal/replica/undecoded -run - -bench Proof -benchtime 5x`
runs both servers and both agents on loopback, with cached data. The proof follows 100 changes, and includes the source's and the target's part.

| Data | First scan and copy | Proof |
|---|---|---|
| 1,000 objects of 160 bytes | 2.4 s | 40 ms |
| 1,000,000 such objects | 52 s | 51 ms |
| 100,000 such objects, without the WAL | 5.6 s | 1.7 s |
| 1,000 objects of 256 KiB, without the WAL | 5.0 s | 1.1 s |
| 1,000 unlogged rows | 0.6 s | 36 ms |
| 1,000,000 unlogged rows | 10 s | 0.74 s |

An earlier run of it beside other tests gave proofs of 55 ms (a million objects), 1.1 s (a million rows) and 3.6 s (100,000 objects without the WAL).

A local cluster of four sites, all on those cores, with a million objects of 32 to 256 bytes and 5,000 unlogged rows:

| Step | Time |
|---|---|
| `check` | 4.5 s |
| First scan, beside the copy of a table of a million rows | 22 s |
| Copy to three replicas | 125 s, or 125 µs of processor time for each object and replica. `lo_get` alone takes 5 µs. |
| The two parts of the pause in five cutovers, at 100 to 200 writing transactions/s | 74, 40, 25, 98 and 86 ms. The whole pauses were 1,422, 668, 158, 233 and 228 ms. |
| An agent's resident memory | 650 to 690 MB |

The first two pauses were long in `close_fence` (555 and 399 ms). The cause was not established. Two queries that read all of `pg_shdepend`, which
has a row for each object, were running then: the export of roles took 600 ms every few seconds, and another ran with each DDL statement. With
index ranges that skip the objects they take 13 ms and 1 ms.

With 200 small unlogged tables, one refresh for each table made the two parts 4.0 s. Checking 50 unchanged tables in one pipeline made them
0.34, 0.12 and 0.36 s.

## Wrong guesses

- **A full scan's differences are writes.** The checker, a model, zeroed a page on the primary and restarted it, and every replica overwrote
  its intact object. A replica now needs a row version newer than its horizon, or an unlink that left no remnant. Where the pages cannot be read,
  it saves the object if the new content is the old without some pages. That rule alone was tried first, and took an object that was created
  again empty for damage.
- **Only a transaction with an ID can have written an object.** One that began before the close keeps its cached privileges, and wrote after the
  cutover. The pause now waits for every open transaction.
- **`GRANT` in the pause is free.** It took 15 ms with warm caches. The target now releases the grants during the preparation, and a source without
  objects revokes them after the decision.
- **The last flushed byte is in a record.** After a WAL switch it is padding, and the reader took the WAL for unreadable.

## The fence

Revoking the writing functions had been rejected, because a dump keeps the `REVOKE`. Stopped sequences have since made a dump of a replica depend
on the emergency SQL anyway, and `lagproof.revoked_grant` lets that script undo it.
