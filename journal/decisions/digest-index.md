# The digest index

**Problem.** An update must subtract the row's previous digest, which the WAL does not carry. The index that supplies it is
far larger than memory, must answer for old checkpoints, and has a budget of 5 microseconds of CPU per change.

## Layout

**Order of keys.** In hash order a range is contiguous, but builds, scrubs and serial inserts are random. In key order
they are sequential, but every localization scans the whole table. We hash the key without its last two bytes: 100
consecutive integers stay adjacent, and a range is still contiguous. Random UUIDs gain nothing from it.

**History.** Version chains inside an entry grow without bound for a hot row while a replica is away. Versioned keys double
the writes, for their deletion. Pebble snapshots do not survive a restart. We append undo records, at most one per key and
checkpoint, in 256 buckets per table; history that is released before the flush is never written.

**No write-ahead log of its own.** The feed is replayable, so a checkpoint is sealed in memory and stored within two
seconds. The design had checkpoints durable before use; that would put an fsync into the cutover stall.

## Speed

`go test ./internal/digestindex -bench . -benchtime 1x`, rows of 230 bytes, 32-core EPYC VM. Figures are CPU microseconds per
row in all threads, with compactions and the generator. Hashing alone is about 0.5. "Quiet" gives the range of three runs on an
otherwise idle machine; the rows marked * ran five variants at once. "Busy" is one run on a loaded machine.

| Step | Build, 10 million | Uniform updates of 2 million | |
|---|---|---|---|
| Write buffer, flushed as one sorted Pebble batch | 4.7 to 5.1 | 10.5 to 13.7 | quiet |
| Ingest sorted files instead | 3.7 to 4.6 | 10.6 to 11.6 | quiet* |
| Prefetch hash table slots | 3.3 to 4.1 | 10.0 to 11.8 | quiet* |
| No read sampling (not kept) | 3.2 to 4.0 | 10.6 to 11.6 | quiet* |
| Row blocks instead of columnar ones | 3.2 to 4.0 | 8.3 to 9.8 | quiet* |
| 16 KiB blocks instead of 4 KiB | 3.1 to 3.9 | 7.1 to 8.3 | quiet* |
| Keep the buffer as a cache of 192 MiB | 2.9 to 3.2 (quiet) | 3.1, beside 8.2 without it | busy |
| Parallel probes, a filter that spares a build its reads, parallel compactions (measured together) | 2.3 to 2.4 | | quiet |

The last step doubled the build rate, from 0.93 to 1.06 million rows/s to 1.92 to 2.05 million. Updates of 100 keys in one
range took 1.6 to 2.5 before the cache and 0.9 to 1.0 with it. In the end, with the node's GC settings, the uniform update took 2.5 to 3.0
against 9.7 to 11.1 at v0.1.0 (quiet). That table just fits the cache, whose size we chose with it in view; the next section has one that does not.

Wrong guesses. We expected Pebble to cost about 5 microseconds and blamed the first figure of 11 on a loaded machine; the
quiet one gave the same. We expected Bloom filters to help, but on 2 million rows most levels hold some version of the key
(14.2 with, 13.1 without; busy).

## Far beyond the cache, with the rows in Pebble

Uniform updates of 20 million rows, in batches of 15,000 as the hasher first made them:

| Variant (quiet*) | CPU microseconds |
|---|---|
| 16 KiB blocks | 49 to 50 |
| 4 KiB blocks | 48 to 51 |
| 4 KiB blocks and Bloom filters | 40 to 43 |
| 2 KiB blocks, filters, twice the block cache | 45 to 47 |
| 4 KiB blocks, filters, a base level of 256 MiB | 49 to 53 |

Those runs included compactions left over from the build (about 10 microseconds, by a profile), which the benchmark now waits out.
The profile showed about 12 microseconds for each block that Pebble loads (the read, the allocation and the insertion into its cache),
on each of up to six levels. The only lever left was to share blocks: the batch now grows until reading takes a tenth of the
time, or the checkpoint arrives. That gave 17.6 to 20.0, at 236,000 to 266,000 changes/s (quiet); blocks of 32 and 64 KiB
changed nothing (busy). Each batch then reads nearly the
whole 800 MB index. The floor with one page read and one write per change would be about 4, but that is a hash file of our
own, and the design ruled out writing a storage engine. Packing 10 or 100 rows into one value would help builds and small
tables, but multiply the bytes written in exactly this case.

## Sorted runs for the rows

**The limit.** A change beyond the cache needs its hash (0.5 microseconds), the bookkeeping of the cached case (about 1.3), one read
and its share of the sequential rewrites. We measured a random `pread` from the page cache on the busy machine:

| Read | One thread | Eight threads, one descriptor | Eight threads, a descriptor each |
|---|---|---|---|
| 1 KiB, file written 256 KiB at a time | 1.2 to 1.7 | 1.9 to 2.0 | 1.3 |
| 512 bytes, file written 2 MiB at a time | 1.0 | 1.3 to 1.7 | 1.05 |

So the floor is near 3.5, and only if a lookup is one small read.

| Option | Outcome |
|---|---|
| Pebble with 1 KiB blocks and filters | Not built. An iterator seeks every level, and each block passes through an allocation and the block cache; the table above it showed 40 and more. |
| A hash file updated in place | Rejected. Each change dirties 4 KiB, atomicity needs a redo log, and views need key order and snapshots. |
| Memory-mapped files, as in bbolt | Rejected. They would save the system call, but mapped pages count in the node's resident set. |
| Comparing only the changes of each checkpoint, with no old digest | Rejected. Coalescing makes those sets differ legitimately, and reports need roots and row counts. |
| Immutable sorted files of our own (`runstore`) | Chosen, although the design wanted no storage code of ours. It has no log, manifest or cache: Pebble still commits each flush, and file names say which run replaces which. |

Uniform updates of 20 million rows. From here on the benchmark makes 25 million changes, so that it includes a merge of every row; Pebble
had 3 million. "Pair" means that both variants ran at once on the busy machine, where differences under 5% are noise.

| Step | CPU microseconds | |
|---|---|---|
| Rows in Pebble | 21.6 to 22.8 | quiet |
| Runs with 1 KiB pages and filters | 7.1 to 7.3, beside 26 | busy |
| A descriptor per key range, 2 MiB writes, a faster page search, hashes computed early (together) | 6.5 (busy); 5.4 to 5.6 | quiet |
| 512-byte pages, a filter partitioned by key hash, no map of leaves (together) | 6.9, beside 7.0 | pair |
| Batches of a whole checkpoint instead of 50 ms (not kept) | 6.5, beside 6.6 | pair |
| An eighth of the workers (not kept) | 6.8, beside 6.6 | pair |
| Private lookups and padded partitions for each worker, against false sharing (not kept) | 6.7 to 6.9, beside 6.3 to 6.8 | busy, alternating |

The runs also took a build of 10 million UUID keys from 11.9 to 4.8 microseconds a row, and one of serial keys from 3.4 to 2.7 (busy). The filter that
spared a build its reads became redundant.

We hoped to delete the row cache as well. Without it 2 million rows cost 5.9 instead of 3.0, and with 48 MiB 4.8 (busy), so it stays. It now shares one
budget with the filters and page indexes, and keeps nothing during a large build.

**Memory, a wrong guess.** A node reached 882 MiB at 50 million rows, and we blamed the filters. It still reached 797 to 843 MiB at 10 million. The
collector's trace showed a live heap above the limit for the whole build: the scrub's 24 chunks of 4 MiB each held 70,000 narrow rows. Capping a
chunk at 20,000 rows gave 670 MiB (busy).

**A fault found by review.** A merge first required twice its input to be free. A full merge has an input of twice the live rows, so on a disk
of up to six times their size it never ran, and updates filled the disk. The output is now estimated from the number of live keys, a full merge
starts early when space is short, and one that runs out of space is abandoned. The test holds at 2.5 times.

The final code took 5.3, 5.4 and 6.2 microseconds while the same machine loaded a database, so the steps after 5.4 to 5.6 gained little, and the goal of 5
is missed. By a profile on the busy machine, lookups are half of the cost: the `pread` is two fifths of that, and the rest is cache misses in filters
and pages. Merges are a seventh. UUID keys cost 8.4 (busy).

**A second attempt.** Of 6.7 microseconds, the `pread` is 1.4, the search of index and data pages 1.1, filters, sorting and key hashes 0.7, the row cache
0.5, merges 0.6, the flush 0.6, hashing 0.5 and the tree and history 0.5. Prefetching the index pages of 16 lookups at a time, with private copies
of the lookups, gave 6.37 beside 6.65 (pair) and was not kept: most of the time moved to the prefetch. Four threads in place of 24 gave
6.06 beside 6.57, but a fifth fewer changes a second. The unchanged code, with both key types running at once on otherwise idle cores, took
5.8, 5.5 and 5.6 for serial keys and 7.0, 6.7 and 6.6 for UUIDs.

## Why `verify` grew with the table

We blamed the hasher: at 50 million rows a seal had to wait for up to a second of deferred lookups. With the runs, the median was still 307 ms (88 to 1,479).
Timing a plain replicated write beside each `verify` showed where the time goes: replication took 18 ms at 5 million rows and 189 ms at 50 million, and
`verify` 60 ms more at both. Without load it took 50 and 54 ms. The source itself fell 21 s behind its schedule at the larger size. We suspect full-page
writes, since nearly every update is then the first of its page since a checkpoint, on one disk for six servers; we did not measure the disk.

## Disk reads per change

A run of more than 33 million keys had no filter (16 MiB at 4 bits a key), so a lookup read a data page in each such run down to
the one with the key.

| Option | Assessment |
|---|---|
| Larger filters in memory | 2.6 GB at 2.1 billion rows and 10 bits a key. |
| Fewer large runs | Multiplies the rewrites. |
| A filter for each data page, in its index record (chosen) | No further read, since the index page is read anyway. The page cache must hold 5% of those runs. Older releases ignore the added bytes. |

The oldest run has none: an update finds its row there at the latest, and its index would no longer fit in memory at 20 million
rows. An insert of a random key therefore still costs one read.

`BenchmarkColdLookup` has 120 million rows in six runs, just before a full merge, on a virtual disk with a page cache that starts
empty and ends below a quarter of the files. It counts the calls during which the thread read from the disk. Three alternating runs:

| | Disk reads a lookup | Calls of `pread` | Files | Memory |
|---|---|---|---|---|
| Before | 1.48 to 1.49 | 2.23 to 2.24 | 7,818 MiB | 74 MiB |
| Page filters | 1.07 | 2.84 to 2.85 | 7,946 MiB | 40 MiB |

The limit is one read, less the share of data pages that are cached. The rest is index pages that were not yet cached, and the
filters' false positives. The calls rose because the larger indexes no longer stay in the process.

This does not explain the 2.7 reads of `Drain/large`, whose 8 million rows have no such run. There PostgreSQL needs 1.4, as the
subscription shows, so the limit of this design is about 2.4 when little of the index is cached. The goal of 1.5 needs one of the
designs below.

A narrow entry is about 40 bytes, so the index is 84 GB, or 20 million blocks of 4 KiB. With uniform keys:

| Option | Arithmetic |
|---|---|
| Sort the changes of one checkpoint | 120,000 keys in 20 million blocks share 0.3% of their reads. |
| Sort those of two minutes, the limit of P4 | 14 million keys need 0.72 reads each. |
| An in-memory locator, or filters for every run | At least 1 GB at 4 bits a key. It removes the surplus reads, but one remains. |
| The old digests in memory | 34 GB. |
| Compare each checkpoint's changed keys and new digests, and fold them into the trees later | One sequential pass an hour reads 23 MB/s and covers 432 million changes. |

Only the last gets near 0.1 reads a change, and it changes what a checkpoint is. Roots and row counts would be exact only
at a fold. An update with an unchanged TOAST value has no new digest without the stored image, and the source and a replica
can omit different values, so 19 KB rows would still need the read.

## The parts of `Index`

`Index` had 75 methods, and each could reach every field. It has 46 now, nearly all entry points that lock and delegate.

| Part | Holds | Uses |
|---|---|---|
| `rowStore` | The cache and the lookups | The runs |
| `treeStore` | Tables, roots and undo history | |
| `scrubState` | Pure decisions about a read of storage | |
| `rowWriter` | The change of a row together with its tree | `rowStore`, `treeStore` |
| `pendingBatch` | The feed's deferred changes | `rowWriter` |
| `catalogTracker` | Adding, dropping and redefining tables | `treeStore`, `pendingBatch` |
| `visibilityTracker` | Applied transactions that no snapshot has shown | |
| `checkpointLog`, `damageLog` | Retained checkpoints and damaged keys | Locks of their own |

The others still share one mutex: a row, its leaf and its undo record must change together, and a flush freezes all three.

## Details omitted from the manual

### The digest index

The index is in `hasher/index` under the node's data directory. It maps each key to its row digest, so that an update
needs neither the old row nor a read of the database. The rows are in immutable sorted files, where a lookup costs about one
read of 512 bytes; trees, checkpoints and history are in Pebble. The index is recomputable: deleting it while the node is
stopped costs one scrub of that copy.

| Content | Size |
|---|---|
| A narrow row: key, digest, and a 2-byte checksum of each column | about 30 bytes plus 2 per column, with a serial key |
| A row that may have out-of-line values | in place of the checksums, its values of up to 40 bytes and 17 bytes for each longer one |
| History, which answers for an old checkpoint | about 45 bytes per changed row and checkpoint, until that checkpoint has been compared |
| Replaced rows, and those of dropped tables | up to the size of the live rows, until the files are merged, and less when the disk is short of space. A merge writes the live rows once more, so **provide 2.5 times their size**; the node logs an error while a merge does not fit. |
| Memory | 200 MiB for cached rows (about two million) and the files' filters and indexes, 16 MiB of Pebble blocks, two write sets of 48 MiB and a batch of 32 MiB |

The index contains keys and some short values, so protect it like the database. The primary keeps history for as long
as any replica is cut off, up to `verify.max_checkpoint_age`.

The index is written every two seconds. After a crash the hasher replays the rest from its feed: the change log on
the primary, and a replication slot of its own on a replica. A cutover exchanges the feeds and rebuilds nothing.

| Event | Effect |
|---|---|
| Restart of the node or of PostgreSQL | The index continues. |
| Full disk | The hasher continues in memory until its write sets are full, and then waits for space. |
| Lost slot, a new log generation, an old disk of the node | The index continues. Verdicts are `pending` until a pass over keys and `xmin` has found the [writes of the gap](../../docs/repair.md#resync). |
| Corrupt or missing index, or a server whose history lacks the index's last transaction | The index is deleted and built again; verdicts are `pending`. No row is recopied. |
| Failover in which the slot survives | The index continues. The promoted server is scrubbed at once, and cutover waits for that. |
| `TRUNCATE` | The table is empty and stays verified. |
| `ADD COLUMN` without a rewrite, a rename of a table or column, `ATTACH` or `DETACH PARTITION` | The table keeps its digests, and no row is read. |
| The primary's index is rebuilt after an added column or a rename | The replicas index that table again too. |
| A dropped column, or a change of a table's types, key or file (`VACUUM FULL` too), or of a function that its generated columns may call (`GRANT` too) | That table is `pending` until it is indexed again. |
| The options or the owner of publication `lagproof` change | Every table of that copy is indexed again. |
| A table leaves the publication, or its fence trigger is disabled | That table is `pending` until this is undone. |

Each checkpoint checks the copy's own catalog, so a change that bypasses DDL replication is noticed as well. That query
grows with the number of columns: about 12 ms per 1,000 tables of 10 columns.
