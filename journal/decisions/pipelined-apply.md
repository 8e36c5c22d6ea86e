# Applying on several connections without losing the log's order

## Problem

One connection writes 50,000 to 80,000 rows a second, the source produces 120,000, and every snapshot of a replica
must show a prefix of the log.

## Options

| Option | Verdict |
|---|---|
| One connection | Kept as `apply.connections: 1`. Too slow. |
| Partition rows by key across connections | Not built: readers would see the partitions commit at different times. |
| Consecutive batches on separate connections, committed in order | Chosen. |

The starting design tracks unique values as well as keys between batches. The log lacks the old value of a column
outside the key, so a released unique value cannot be known. We track keys only, treat early writes as speculative,
and write a table in commit order for five seconds after a conflict on it.

## Measurements

`BenchmarkDrain` in `internal/replica`: one applier and no verification, 2 million rows of 230 bytes with a secondary
index, 1.2 million updates. Thousands of changes a second. These runs alternated on a busy machine, with the data on tmpfs.

| Change | Keys | Before | After |
|---|---|---|---|
| 1 connection to 8 | uniform | 53, 58, 58 | 180, 228, 199 |
| Write a dependent row when its own predecessor commits, not when all earlier batches have | skewed | 190, 208, 205 | 284, 244, 310 |
| The same | uniform | 181, 202, 176 | 160, 214, 197: no gain |

Single runs on a quiet machine with a disk, before the second change, led to the defaults of 8 and 10,000:

| Connections | Batch size | Uniform | Skewed | Rows written per skewed change |
|---|---|---|---|---|
| 3 | 5,000 | 202 | 359 | 0.63 |
| 6 | 2,000 | 290 | 291 | 0.69 |
| 6 | 5,000 | 221 | 325 | 0.63 |
| 6 | 20,000 | 279 | 411 | 0.55 |
| 10 | 10,000 | 386 | 357 | 0.58 |
| 12 | 5,000 | 359 | 272 | 0.63 |

More connections made skewed keys slower, which pointed to the serial path between two commits.

### Text or binary values

Server CPU per row for one `UPDATE` of 10,000 rows; median of 35 alternating statements on a busy machine.

| Variant | Microseconds |
|---|---|
| Text arrays, sorted keys | 13.2 |
| Binary arrays | 11.5 |
| Unsorted keys | 15.7 |
| Plain `=` in the join, in place of `= ANY (ARRAY[...])` | 12.5 |

Row digests need the text form, because binary forms embed local OIDs, so the log stays text. The agent instead converts
integers, UUIDs, dates and timestamps when it builds an `UPDATE` of 64 rows or more. Smaller updates, tables with user
code and any column with a value such as `infinity` keep the text path, so both forms are in the product. Measured again
with 21 alternating statements (median and quartiles, microseconds a row):

| Variant | Microseconds |
|---|---|
| Text arrays | 14.2 (13.1-15.4) |
| Binary arrays for four of five columns | 11.6 (10.6-13.6) |
| Text; 2,000, 20,000 and 40,000 rows a statement | 17.2, 13.0, 12.4 |
| Text; plain `=`, or `>=` and `<=`, in the join | 13.6, 14.0 |

In a whole drain the backends went from 14.5 to 12.9 microseconds a change. The conversion is about 6% of the agent's CPU
time. The initial copy uses binary `COPY`, which loaded 19 KB rows in 4.2, 4.2 and 3.8 s against 4.6, 4.5 and 4.3 s for text.

We pay 5% for `= ANY`. By the planner's cost model, a plain equality and the statistics of a nearly empty table allow
a plan that compares every stored row with every input row. We did not reproduce that plan.

Half of the backends' time is now the index descent, the heap fetch and page pruning.

### The agent's share

Looking up each key in the maps of seven earlier batches took 7% of the agent's CPU time, sorting 4%, and growing slices and
maps several more. A Bloom filter per batch, inline sort prefixes and sizes taken from the previous batch were added
together, and not timed alone. With the conversion above and a new digest index, the agent went from 8.3 to 7.4
microseconds a change.

### The fallback

`BenchmarkUniqueSwaps` puts one swap of unique values in every batch. Thousands of changes a second, on a busy machine:

| Version | Runs |
|---|---|
| Whole batch in exact order | 12.9, 13.0, 14.3 |
| Split into 16 parts, recursively; exact order only where a part fails | 23.8, 22.2, 25.8 |
| Also no repeated attempt, and later batches roll back only after a lock timeout | 26.5, 25.7, 29.3 |

Such a table is still written serially, well below the design rate.

### LZ4 for large values

The backends tried pglz on each 19 KB value. Statements with 32 KiB or more of large rows now use LZ4, under the initial copy's
condition on indexes. `Drain/wide` at scale 0.25 on 24 cores, alternating: 4,574, 4,226 and 4,650 changes/s before; 6,216, 5,494 and
5,479 after. A sampled full-size run was then a third idle, and its backends waited mostly to extend a table, for page locks and for
WAL writes. We also suspected the text arrays, but they already travel in binary form, and copying them is 3% of the servers' time.

Using LZ4 for every table, with a retry when an index entry is too large, was rejected: a later update that keeps the stored value
could fail, and no retry would compress it again.

### WAL settings for large batches (not kept)

Zero-filling was half of the bytes of a drain, so commit 9264a8a set `wal_init_zero = off` and `wal_compression = lz4` for batches of a
quarter of the limit or more. By PostgreSQL's source a full disk is a PANIC either way, and a sparse segment costs only until it has
been filled once.

| Measure | Server's settings | These settings |
|---|---|---|
| Written in `Drain/uniform`, MB/s | 750-1,000 | 400-550 |
| `Drain/uniform` on 24 cores, thousands of changes/s, 8 connections, not alternating | 284, 240, 247 | 219, 214, 209 |
| Samples of backends in `WALWrite`, `WALSync` or `WALInit`, two runs | 121, 106 | 142, 170 |
| Commit latency of one client, ms | 0.42, 0.37, 0.36 | 0.43, 0.41, 0.42 |
| An `UPDATE` of 10,000 rows after a checkpoint, with and without `wal_compression` alone | 384-422 ms, 106-113 MB | 497-528 ms, 79-84 MB |

The guess that the disk's bandwidth limits the drain was wrong, at least on 24 cores. The likely cause of the loss is that a sparse file allocates
its pages and blocks during each flush, on the serial path between two commits. We first landed the settings on the evidence of single
runs on a busy machine, where the loss did not show.

Twelve connections (6f8fb1d) were not kept either: 248,000 against 284,000 with eight, and 303,000 against 316,000 with only two replicas, in
single runs. The added connections mostly waited for their predecessors.

## Mistakes

- A batch that had only yielded to an earlier one made all later batches roll back in turn. In a test with many
  conflicts 74 of 75 batches took the fallback, and 34 after the fix.
- Removing the key dependencies did not fail the randomized test, whose unique conflicts kept the table serial. A
  test without such conflicts now does.
- Keys are compared as text, but `1` and `1.0` are one key. During the copy, where an insert replaces the stored row,
  the delete of the old text could run after the insert of the new one and lose the row. Tables with such key types
  are now written in commit order there whenever a batch deletes from them.
- The starting design locks `lagproof.position` before `TRUNCATE`. A reader takes its snapshot before it waits for a
  lock, so it would see the old position beside an empty table. The applier rewrites `lagproof.position` instead,
  which hides its row from older snapshots in the same way. The first version missed `DROP TABLE` and enum renames.
- A refused additional connection failed the whole pipeline, with its running batches. With `max_connections = 16`, a replica
  applied 100,000 rows of a backlog in a minute. Such a batch now takes over its predecessor's connection. Taking any idle
  one would not do: a later batch could get it first, and then wait for this one.

## Not built

Asynchronous commits between checkpoints would take the flush off the serial path, but a reader could then see a
position that a crash takes back. [parallel-decoding.md](parallel-decoding.md) has the limit of each stage of a drain.

## Details omitted from the manual

### Apply

A batch holds whole source transactions, up to `apply.batch_size` changes or `apply.batch_bytes`, and ends at a
checkpoint at the latest. It is one transaction on the copy, together with the new position. An idle applier starts
a batch at once; batches grow only under load.

- Changes are coalesced per key and column, sorted, and written with a few statements for each table. A large
  `UPDATE` carries integers, UUIDs, dates and timestamps in binary form, and other values as text.
- Up to `apply.connections` batches are written at once, and commit in log order. A key that an uncommitted earlier
  batch touches is written after that batch commits. If the server is at its connection limit, a batch waits for the
  connection of the previous one.
- Before it writes, a batch asks the server which unique values its rows release and take. A row that takes a value
  waits for the row that releases it, and rows that exchange values are deleted and inserted again. So a copy that has
  not diverged meets no violation. After one, the batch is written again in smaller parts, down to single changes.
- A transaction with DDL or `TRUNCATE`, or one larger than three batches, runs alone on one connection. Its size does
  not affect the agent's memory.
- A check constraint can depend on the clock, the time zone, a setting or other rows, or be `NOT VALID`. If a table with such a constraint
  rejects a row that the primary accepted, the row is written without the table's check constraints. For that, a superuser's
  applier sets `pg_class.relchecks` to 0 and back in one transaction, which cannot commit in between, so no other session is affected.
  This is lagproof's only direct write to a system catalog, and `check --plan` shows it.
- Triggers and foreign key actions do not fire. Commits [wait for the synchronous standby](../bugs/replica-failover-rewinds-position.md).

`TRUNCATE`, and altering or dropping a table, schema, type or extension, change what older snapshots read. Afterwards
an older snapshot finds **no row** in `lagproof.position`; retry in a new transaction. The applier locks that table for
these statements, so it waits for open transactions that have read it, and new readers of it wait for the applier.
`status` names a session that delays such a statement. After `apply.max_lock_wait` its query is cancelled, as on a standby, and
if that does not release the lock, the session is ended. Without a superuser this needs `pg_signal_backend`.

### Large values

The loading sessions compress large values with LZ4, and so does a `streaming` applier for 32 KiB or more of large rows in a
batch. The default, pglz, would double their CPU time. A column that names a method keeps it. A table with an index on an
expression or a compressible column keeps the default, under which its values fit their index entries.
