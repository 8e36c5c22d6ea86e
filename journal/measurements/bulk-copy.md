# What the copy's pipeline gained, and what is left

The design is in [bulk-copy-pipeline.md](../decisions/bulk-copy-pipeline.md). Unless stated, these are single runs on four cores of a busy
machine with PostgreSQL 15, so only bytes and counts compare. The figures for 63c854af are from earlier reports, or are the limits that the same scripts exceeded.

## Gains

| Change | Case | 63c854af | Now |
|---|---|---|---|
| Windows, and retries inside a round | 400 MB at 8 MB/s, with a 1 s break every 20 s | 1,084 MB sent to load 50 MB | 429 MB sent, all loaded after 62 s |
| The lease on a snapshot | 30 MB without a key, and a 3 s break | Over 50 MB sent | 31 MB |
| The relay's cache | 190 MB, with one read region at 1 MB/s | All at that rate | The other two have every row after 5 s |
| Ranges of `ctid`s | A random UUID key; pages read until the first match | 49 times the table | 2 times, with the scrub |
| The same | Key indexes in an unusual order; reads for each row | Quadratic | 3 |
| Sizes from the last chunks | 300,000 rows with `reltuples = 1` | One row for each chunk | 36 chunks |
| One ordered loader | Pages of a BRIN query after the cutover, against 41 before | Over 410 | 41 |
| Freezing beside the load | Frozen share of the target at the first match | 0% | 100% |
| Repeating `VACUUM` | A table with `autovacuum_enabled = off`, against the primary's size | Over 5 times | 2.8 times |
| Concurrent builds | A 30 s build under writes, with a log of 8 MiB | Overruns the log | No gap |

With 12,000 tables of 20 rows and three indexes:

| Change | Statement | Before | After |
|---|---|---|---|
| The version follows the table's own types | A chunk's version check | 5.5 ms at 3,000 tables | 0.17 ms at 12,000 |
| `enable_seqscan = off` while tables are installed | `reconcile_table` on the source, in all | 121 s | 30 s |

From the installation to streaming, 500, 3,000 and 12,000 tables then took 9, 50 and 212 s, under different loads of the machine; the first two preceded
both changes. The first scrub is not included, and 20,000 tables were not run. Each `VACUUM` reads `pg_class`, so tables below 512 KiB are only analyzed.

## Time to a permitted cutover

The goal is twice the link's 7.7 s. The one undisturbed run on 32 cores took 19.0 s, or 2.46 times; 63c854af took 25 s on the same noisy host.
Rows flowed at the link's rate from 2.5 to 10.3 s, builds ran until 15.5 s and the first scrub until 17.7 s. Three causes were fixed after that run:

- `log.max_size` had become 0 by default, which the limit for blocking builds took as a size. Every build was concurrent, and so serial.
- A lane had eight chunks, half of them on the link, so at most four of its six loaders worked. This is from the arithmetic, and was not measured.
- A blocking build has a transaction ID, so the scrub's slot waits for it. Builds now wait up to 2 s if the load is about to end.

After them, at 79787ab3, three alternating runs gave 19.0, 28.8 and 23.0 s against 36.0, 35.6 and 36.0 s. Only the first pair had
an undisturbed host, so the ratio of 2.47 is unchanged by those fixes.

## What stands in the way

[Hashing beside the copy](../decisions/hashing-beside-the-copy.md) and [DDL and lost snapshots](../decisions/copy-across-ddl-and-lost-snapshots.md) were built later.

| Left | Obstacle and next step |
|---|---|
| Conflicts | A chunk with one stored key goes through a staging table, which writes it twice. Probing the keys first would write it once. Not measured. |
| The log | Each target fetches it separately during the copy. |

## Evidence for the safeguards

Each was removed in turn.

| Removed | Test that failed |
|---|---|
| The pins of chunks in flight | `TestApplierDoesNotPassAChunkInFlight` |
| Recording absent keys | `TestRowsThatMoveBetweenRangesArriveOnceWhileTheLogIsApplied` |
| New ranges after `VACUUM FULL` | `TestVacuumFullKeepsTheLoadedRows` |
| Deferred deletes | `TestLogIsAppliedWhileAKeylessTableLoads` |
| The builds before a new partitioned index | `TestNewPartitionedIndexTakesNoIndexThatWasBuiltEarly` |
| The partition statements without builds | `TestPartitionMaintenanceBuildsNoIndexOfAnotherPartition` |

No test shows the lock that a batch takes after a violation; its race needs three collisions in a row.

## Wrong guesses

- We guarded against a new partition's index taking the name of a deferred one. The replay already adopts the primary's names, so the guard never fired and was removed.
- The first admission rule avoided 32-bit comparisons with a test of set membership and two age limits. The log then got 64-bit IDs, and all three were deleted.
- The old test of a unique conflict assumed that a table's changes are applied after its load. Now they may rightly be skipped before it, so the test failed once; it holds the applier back instead.
- The upgrade test passed at first only because it upgraded before the earlier release had loaded a chunk. With a chunk, that release's row for the last range
  of keys, whose index is -1, made the table look complete, and verification reported the missing rows. The test now waits for a chunk.

## With hashing beside the load

Seconds to a permitted cutover for 1.6 GB over 120 MB/s, on 32 cores. The limit is 7.7 s.

| Commit | Seconds | Host |
|---|---|---|
| 90f65a43, with the source hashed from the copy's reads | 21.2 | One run, fairly quiet |
| b3e04627, with [relays on every target](../decisions/relay-on-every-target.md) and collapsed windows | 44.9 | One run, fairly quiet |
| e38800f5, with that fixed | 32.7, 32.2, and a timeout at 300 s | Its processors waited 450, 540 and 2,190 s for the host's. |
| 63c854af, alternating with the previous row | 75.3, 32.3 and 27.4 | They waited 1,400, 530 and 310 s. |

The last two rows show no gain. The timeout left no output; [pacing is its likely cause](../decisions/copy-on-saturated-hosts.md).
