# Merging chunks with the log during the initial copy

Replaced by [the pipeline](bulk-copy-pipeline.md). This describes releases up to 63c854af.

## Problem

A 40 TB copy takes days. One exported snapshot would stop vacuum for that long, and a log kept for that long
would hold about 10 billion changes a day. Chunks must be read in short snapshots while the log is consumed.

## Options

| Option | Verdict |
|---|---|
| Roll each chunk forward in memory to the applier's position (the starting design) | Not built. It parses every row, and it must decide whether a changed key lies in a chunk, which only the source can do: enum order and collations are unknown to the client and can differ on the target. |
| Chunks of heap pages | Not built. An update moves a row between chunks, so nearly every chunk would collide with a row from the log, and `VACUUM FULL` would void the progress. |
| Load everything, then replay the whole log | Correct by the argument below, but needs the whole log. |
| Alternate rounds of key-range chunks with replay | Chosen. `COPY` bytes pass through unparsed, and the target never evaluates a key range. |

The price of rounds is that the link carries no chunks while the log is applied.

## Why it converges

Let A be the applied position. Suppose that every chunk includes every transaction up to A. Consider one column of
one key after the log has passed the chunk's snapshot. If a change after A assigned the column, or inserted or
deleted the row, the last such change was replayed last and is right. If none did, the chunk's value is right.

The supposition is the delicate part. A commit is decoded before it is visible, for as long as it waits for a
standby. We considered three ways to guarantee it:

- Wait for every open transaction before each round. One long transaction then stalls the copy.
- Store the IDs of recently applied transactions. That adds durable state to every batch.
- Apply a transaction only once a snapshot of the primary shows it. This needs no state and waits only for
  transactions that have committed. We chose it, and use the first way once, for the start position.

The argument fails for a key update with an unchanged TOAST value, whose result comes from another key's row, and
for tables without a key. The first is queued and read again; a later move of a queued key queues its new key too.
The second is filtered by transaction ID. It also fails if a chunk is read after DDL that the target has yet to
replay: two columns that swap names would be swapped twice. The donor therefore reads each table's catalog version
before it emits a round's barrier, and refuses chunks once the version differs.

## Evidence

Each safeguard was removed in turn, and the tests of `internal/replica` were run.

| Removed | Result |
|---|---|
| Waiting for visibility | A commit held by `remote_apply` was lost from the later chunks. |
| The queue of moved keys | Both random seeds ended with differing rows. |
| The filter for tables without a key | Both seeds ended with differing rows. |
| The version check | **Passed** at first: rounds were so short that DDL always fell between two. A test with one long round and swapped column names now fails without the check. |

## Mistakes

- The first planner walked to the end of each table. Under random faults with a throttled copy, an append-only table
  grew faster than it was read and the copy never ended. The empty range after the last key is now loaded first, so
  appended rows come through the log alone.
- A row written directly to a target during the copy could violate a deferred unique index. The build then failed for
  ever, because nothing repairs a copy that is still loading. Such a copy now enters a resync first.

## What limits the speed

Wait events of 8 loading sessions on PostgreSQL 15, one table, on a busy machine:

| Rows | Running | WAL write | Relation extension lock | Buffer content lock | Waiting for lagproof |
|---|---|---|---|---|---|
| 230 bytes | 31% | 37% | 21% | 4% | 2% |
| 19 KB | 16% | 11% | 26% | 35% | 8% |

The target server is the limit. On a quiet machine 4, 8 and 16 workers took 4.9, 4.5 and 4.6 s from empty to streaming
for 2 million narrow rows (one run each).

- The first trial of `wal_init_zero = off`: 10.7 and 6.8 s against 11.0 and 8.2 s, alternately on a busy machine.
  That is inside the noise, it needs a superuser, and it helps only until segments are recycled. Dropped.
- Building the key index after the load would save WAL and give a compact index, but replay between rounds needs that
  index. It would help only copies that end in one round, so it was not built.

## The timeline to the first match

For 3.2 million narrow rows on an idle machine, `start` took 0.4 s, the load 7.4 s, the indexes 2.0 s, and the first scrub and the
wait for a checkpoint 2.7-4.3 s. The whole machine used 160 CPU-seconds, with no function above 3% of them.

| Change | Gain |
|---|---|
| `wal_init_zero = off` and `wal_compression = lz4`, where permitted | 10.1 to 7.2 GB written, but the same load time. The disk was not the limit. We kept it for slower disks. |
| The first scrub during the index builds, on 8 connections instead of 4 | The time after the load fell from 4.6-6.5 s to 3.0-4.3 s. These two were not measured apart. |
| Extra checkpoints while `verify` waits for a copy | Every result had ended in .45 s, the phase of the periodic checkpoint. The mean gain is 0.4 s by arithmetic. |
| LZ4 for the large values of the load | A target's CPU time for 20,000 rows of 19 KB fell from 16 to 6.5 s. pglz tried each value and then stored it uncompressed. |

The first two together took the first match from 13.5 s (12.4-21.5) to 11.5 s (10.5-12.5), in three alternating runs.

A slot cannot be created while an index build is open, and retains that build's WAL until it commits. So the slot is created first, and only
if the tables are smaller than the WAL that the server may keep anyway.

The load is now two thirds of the time, and the target server limits it. Parallel `COPY` from files into one server, 2 million rows, two runs on a busy machine:

| Key index | Connections | Load | Build of the key | CPU |
|---|---|---|---|---|
| Present | 8 | 3.7-5.7 s | | 11-12 s |
| Present | 4 | 4.1-4.6 s | | 9-10 s |
| Built afterwards | 8 | 2.4-2.7 s | 1.3-1.4 s | 8 s |
| Built afterwards | 4 | 2.5 s | 1.0 s | 6 s |

Building the key afterwards gains time only if it overlaps the other builds. But replay and the scrub need the key first, so only a table
without any write during the copy would gain, which describes the benchmark and no live database. It was not built.

## Tables without a key

Such a table is still read in one snapshot. A logged change names a row by its values, not its page, so with chunks of pages from
different snapshots nothing says whether the row was counted.

| Option | Why not |
|---|---|
| Read only the rows whose `xmin` the first snapshot shows | `xmin` can be a subtransaction, which no snapshot lists, and a frozen row keeps an `xmin` from before a wraparound. A delete of one of two equal rows stays ambiguous too. |
| Chunks by a hash of the row | Each chunk scans the whole table. |
| Spool the table on the agent's disk | It shortens the snapshot on a slow link, but writes the table to the disk of the log store, and often of the source. |

Instead, all workers share that snapshot (see "Exported snapshots"), one of them is not paced, and `check` warns of it.

## A suspected regression

The first full-size run after these changes took 44 s, of which 36 s were load, against 31 s before them. We suspected the pacing, LZ4,
the overlap with the scrub, and checkpoints. Three alternating runs show no regression:

| Build | First match (s) | End of the load (s) | Written | CPU-seconds |
|---|---|---|---|---|
| Before (f6b184d) | 33.5, 37.5, 29.4 | 17.2, 24.7, 18.4 | 27-28 GB | 369-423 |
| After (46ab25d) | 28.0, 37.5, 24.2 | 17.4, 30.6, 17.5 | 19 GB | 379-387 |

The ranges overlap, so the gain is not proven either. Only the newer build's runs had the baselines before them. Two effects of the
host can explain the 44 s, although that run was not reproduced:

- The disk's speed varies. In the newer build's slow run it took about 450 MB/s, against 800-1,100 MB/s in the other two, with the same
  bytes and CPU time. pgcopydb slowed from 23 to 31 s in that run too.
- A new virtual machine is slow to touch memory for the first time: filling 80 GB of tmpfs took 31 s, and 4 s the second time. The 44 s run had no
  baseline before it and used 522 CPU-seconds. Memory is now touched once before a series of runs.

These runs had MD5 digits as their payload. The benchmarks have since used SHA-512 digits, which makes narrow rows a little faster to generate.

## Reading from a standby

| Option | Verdict |
|---|---|
| Apply a transaction only once the standby's snapshot shows it | Not built. `pg_current_snapshot` omits the running transactions there, and after a fallback the log is already ahead of the standby. |
| Start a read only after the standby has replayed the primary's flush position | Chosen. It gives the same invariant without state, and a standby whose replay is delayed gets no further read. |

The first version streamed a standby's rows to the target. Its test of a recovery conflict failed for a harmless reason: the low rate
that was to hold the read open also shrank the chunks to 1 MB, which fit in the socket buffers, so no read was running. Reviewing it
showed three faults, which we derived from PostgreSQL's behaviour and did not reproduce:

| Fault | Fix |
|---|---|
| A backend that is blocked on its client does not act on a recovery conflict, so a stalled target would stop the standby's replay. | The donor buffers the whole compressed chunk. A failed read then also falls back to the primary without ending the round. |
| An asynchronous standby can show a commit that the synchronous one lacks, and that a failover loses. | The chunk is sent only once the standby's WAL position has reached the synchronous standbys. |
| Without `hot_standby_feedback` a read delays replay, for which `remote_apply` makes commits wait. | No standby is read if the server, a database or a role has that default. |

## Exported snapshots

Two cases share one mechanism, a snapshot that the donor keeps open.

- A queued key that moved again before the next barrier was queued again, so a hot row kept the copy from ending. The snapshot now
  comes first, and the log is applied up to it. A move that this snapshot lacks starts from an exact row and is not queued.
  The random test no longer limits its writer to let the copy end.
- A table without a key is read as page ranges on all workers. We had rejected that because the target's speed rises only about twofold,
  but on a distant link one TCP stream can be the limit. The gain is not measured. The log is still not applied until that table is loaded.

## Under load on separate hosts

`LiveCopy/wide` has 2.5 GB and 2,000 updates/s. In one run, before standbys served chunks, the first match came at 61 MB/s, against 32 for
the built-in sync and 80 for pgcopydb, which each load one replica. Only 268 MB had been loaded after 15 s, while the paced rate rose and
the source's first scrub shared it. The rest took 22 s, with the targets waiting for relation extension and buffer locks.

## Details omitted from the manual

### States

| `lagproof.position.state` | `position` | Meaning | Next |
|---|---|---|---|
| `copying` | NULL | Rows are being loaded, or indexes built. | `streaming`, or `resync_required` |
| `streaming` | exact | Every snapshot shows the log up to `position`. | `resync_required`, or `primary` at a cutover |
| `resync_required` | NULL | The copy applies the log but lacks part of it. Repair moves the differing rows. | `streaming`, at the first equal checkpoint |
| `primary` | NULL | The copy accepts writes. | `streaming`, at a cutover |

| Event | Response |
|---|---|
| The agent or the server restarts, or the server fails over | Resumes from the stored position. |
| The server returns with an old disk | Resumes from the old position; resyncs if the log no longer holds it. |
| The server returns with an empty database | Copies again. |
| The primary loses its slot, or the copy exceeds log retention | Replays the missed DDL, skips the gap and resyncs. An initial copy first runs to its end. |
| Loaded rows violate a deferred constraint | Resyncs, then creates the constraint. |
| A loaded row conflicts with an older logged row in a unique index that is not deferred | Removes the loaded row, and resyncs after the copy. |

### Initial copy

| Phase in `status` | Work |
|---|---|
| `waiting_for_transactions` | Waits for the write transactions that were open at the start, in any database of the primary's server, prepared ones included. |
| `restoring_schema` | Creates the roles and the tables with their keys. |
| `copying_rows` | `copy.workers` connections each load a key range of about `copy.chunk_size`, read in its own snapshot. |
| `applying_log` | About every `copy.round_duration`, loading stops while the log is applied, so the log need not be kept for the whole copy. |
| `building_indexes` | Builds the other indexes and analyzes. The log accumulates meanwhile. The first scrub runs at the same time if the tables are smaller than `max_wal_size` and `max_slot_wal_keep_size`, because its slot retains the WAL of each build. |
| `paused` | After `lagproof pause`, once the running chunks have ended. |

Reads [yield to the application](../../docs/pacing.md), and `lagproof throttle --copy 50MB` takes effect inside running chunks. Rows travel as zstd-compressed `COPY` data:
binary if every column has a common built-in type, and otherwise text. If lagproof's role may, the loading sessions set `wal_init_zero = off` and `wal_compression = lz4`.

A loaded row can be ahead of the log, but never behind it, because the copy applies a transaction only once the
primary's snapshots show it. Replaying the log over such rows converges. Three cases need more:

| Case | Handling |
|---|---|
| An update changes a key and leaves a TOAST value unchanged | The new key is queued. After the last chunk, the copy takes a snapshot, applies the log up to it, and reads the queued keys in it. |
| A table has no key | All workers read ranges of its pages in one snapshot, and it receives only the transactions that this snapshot lacks. After an interruption it is loaded again. |
| DDL or `TRUNCATE` | Reads of the table are refused until the copy has replayed the statement. A table that is rewritten, truncated or given another key while it is being loaded is loaded again. |
