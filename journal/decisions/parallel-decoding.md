# Decoding a replica's WAL as fast as it is written

## Problem

`Drain/uniform` verified 146,000 changes/s (137,000-190,000), 2.8 times a subscription, against a goal of 4. The
suspects were a regression after f6b184d, fixed costs at the start and the end, and the replicas' walsenders.

A script sampled one drain of 3 million changes on the idle 32-vCPU machine, at fbdac9d. One replica:

| Second | 0.6 | 2 | 4 | 6 | 8 | 10.5 | 12 | 14 | 16.1 |
|---|---|---|---|---|---|---|---|---|---|
| Applied, millions | first commit | 0.36 | 1.01 | 1.61 | 2.20 | 3.00 | | | match |
| WAL not yet decoded, MB | | 51 | 161 | 252 | 317 | 394 | 304 | 147 | 0 |

| Stage | CPU per change and replica | Parallelism | Limit, changes/s |
|---|---|---|---|
| Reconnecting; sealing and comparing | 0.6 s and under 0.2 s in all | | |
| Apply, in the backends | 14.5 µs | 4.2 of 8 connections busy | 300,000 |
| The agent: log, batches, hashing | 8.3 µs | several goroutines | about 450,000, estimated from its busiest goroutine |
| The replica's walsender | 5.1 µs, half of it in the kernel | 1, and 96% busy | **190,000** |
| The disk, shared by four servers | 9 GB in all: WAL, and zero-filling of new WAL files | | about 290,000 |

There was no regression: f6b184d gave 165,000 as the first run on a new machine, and fbdac9d 186,000 as the second. The
first run on a new machine always applied slowly, with 36 to 88 s of vCPU wait; most others had 5 to 15 s. On tmpfs
fbdac9d gave 176,000, so the disk was not yet the limit.

## What one walsender can do

A profile: 23% `send`, once per message; 15% `recv`, with which it polls for feedback before each WAL record; 18% output
functions; the rest reading WAL and the reorder buffer. An update of a full page is two records, because of pruning.
The client can influence none of the system calls.

| Attempt | Result |
|---|---|
| A reorder buffer that fits the cache | Kept; see [slot-reading.md](../measurements/slot-reading.md). 5.1 to 4.6 µs in the drain. |
| `binary` output | No gain through SQL: 3.6 s against 3.3 s for 960,000 changes. Digests need text anyway. |
| Fewer publications | Not tried: pgoutput looks at them once per table, and they are absent from the profile. |
| SQL `peek` in place of streaming | 3.3 µs against 4.1 on a busy machine, but each call starts again from `restart_lsn`, up to 30 s of WAL back. |
| Several slots with row filters | Not built. Each still reads every record, which by the profile leaves 83% of the work with two slots; and a key update that crosses filters loses its TOAST values. |
| Several slots, each for a stretch of the WAL | Chosen. |

## Design

A copy of a slot starts from the same `restart_lsn`, but a **new** slot starts at the end of the WAL. So when the
walsender lags by 0.5 s and the hasher is waiting for it, the agent creates a temporary slot. That takes two generations
of apply transactions, about 0.5 s. Its output goes to a file while the first walsender works up to the new slot's start.
The first transaction beyond that point is delivered by the old connection and must be repeated by the new one, which is
the proof that every reconnection already gives. The new connection may start a successor at once.

With apply at rate *a* and decoding at *d*, the lag stays bounded while *a* < 2*d*. The estimate for the tail of a drain was
1.5 s; it measured 1.1 s, in place of 5 to 6 s.

| Question | Decision |
|---|---|
| Buffer in memory or in a file | A file. The steady state needs about 100 MB, and more when apply is faster. |
| The permanent slot meanwhile | `pg_replication_slot_advance` costs 0.3 µs a change. Keeping its walsender would cost a third core. |
| When to return to it | When `restart_lsn` is within 64 MiB. Returning at once would decode up to 30 s of WAL again, lag, and start a successor again. |
| A slow hasher | It starts no successor, which would only move its backlog to the agent's disk. |
| Old minor releases | Excluded. Before 15.8 a new slot could decode part of a transaction, before 15.13 advancing a slot could release catalog rows early, and before 15.14 feedback could move a slot backwards. |
| The primary's slot | Unchanged. A backlog there already exists, so a slot at the end of the WAL does not shorten it. |

A temporary slot is not a failover slot, so `synchronized_standby_slots` does not hold it back. A failover during a
handover can therefore cost a rebuild of that replica's index, though never a wrong verdict.

Besides the package's tests, 15 chaos schedules (9 mixed, 3 compound, 3 storage) passed on a build that starts a successor
after every commit. Three of them were counted after 75 s, and had started about a thousand temporary slots each.

## What each change gained

Thousands of verified changes a second on the idle machine. Apart from the last row these are single runs, and the
spread between runs is as large as most steps, so the CPU time is the better evidence.

| Change | Rate | CPU per change and replica |
|---|---|---|
| fbdac9d | 186 | backends 14.5 µs, agent 8.3, walsender 5.1 |
| A 256 kB reorder buffer | 158, as a first run | walsender 5.1 in that run and 4.6 to 4.9 in four later ones |
| Binary values in updates; cheaper batches; a queue between reader and hasher | 201, 189 | backends 12.9, agent 7.4, with a new digest index in the same build |
| 12 connections in place of 8 (not kept) | 195 | apply reached 400,000/s for five seconds, and then the disk's sustained limit |
| Batches of 20,000 (not kept) | 188 | backends 12.0, but apply fell to 240,000/s |
| Temporary slots, and a retry every 200 ms in place of 500 | 225, 236, 192; 194 as a first run | |

The retry interval moved the first commit from 0.4-0.8 s to 0.3-0.4 s.

## What limits it now

Apply. We first blamed the one disk that six servers share: it accepted about 1 GB/s for some seconds and then 620 MB/s, so
9 GB take at least 10 s of the 12.7 to 13.3 s. Half of those bytes zero-fill new WAL files, which a server that has
been running recycles instead. Removing them with `wal_init_zero = off` made the drain
[slower](pipelined-apply.md#wal-settings-for-large-batches-not-kept).

On 24 cores the limit is the processors, which were 90% busy: 38% in the appliers' statements, 26% in the nodes, 13% in walsenders and
5% in the standby. Two thirds of the statements' time is the index descent, the heap fetch and pruning.

The run of 192,000 was not sampled. On a busy machine the creation of one slot waited 3.7 s for a transaction, probably an
automatic `ANALYZE`; one such wait would explain it.

Beyond the row cache the hasher can be slower than apply. In `Memory/backlog` on 12 contended cores a replica's slot
retained over 4 GB. Nothing slows the applier for it, because reads should not wait for verification; at
`max_slot_wal_keep_size` the slot is lost and the index is rebuilt.

## Two waiting successors (not kept)

With 12 connections and two replicas, apply reached 380,000 changes/s and the last 2 to 3.5 s were decoding alone. A log of each commit
showed that no successor starts while a successor's file is being read, and that a queue of one transaction makes the reader and the hasher
take turns. Commit bc1ae1f allowed two waiting successors, tested for an idle hasher at every message, and made the queue four times as long.

| Thousands of changes/s on 24 cores | Before | After |
|---|---|---|
| Two replicas, 12 connections, the second successor alone | 262 | 235, 216, 256 |
| The same with all three changes | 262 | 303 |
| Two replicas, 8 connections, alternating | 282, 314 | 278, 322 |
| Three replicas, 8 connections, alternating | 255, 245, 268 | 284, 240, 247 |

With two replicas the time ends when the walsenders have caught up, not at a match. The change helps only an applier that is faster than the
default one, and each further slot decodes some WAL twice.

## A crash of PostgreSQL 18

With more slots being created, a test crashed PostgreSQL 18.6 in `hash_seq_init`. A slot that exceeds `logical_decoding_work_mem` during its creation
discards an aborted transaction, marks its subtransactions as streamed, and calls pgoutput's abort callback before that plugin has its cache.
PostgreSQL fixed the marking in 18.7 (commit caa463e3f8d). Any creation could meet it, that of the primary's slot too.

| Option | Outcome |
|---|---|
| No temporary slots before 18.7 | Leaves the permanent slots exposed. |
| A huge `logical_decoding_work_mem` | Unbounded memory while the creation waits for a long transaction. |
| `debug_logical_replication_streaming = immediate` for the creating statement | Chosen. It skips the discarding and writes each change to disk. Its cost under load was not measured. |

## Wide rows

A sampled drain of 30,000 rewritten 19 KB rows, before temporary slots, gave 4,800 changes/s. Its limit was the backends, at
730 µs a row and replica, while the walsender was idle half of the time. The cause was [pglz](pipelined-apply.md#lz4-for-large-values).

## Data larger than memory

`Drain/large` first had 12 million rows and 3 million changes, and was stopped after 440 s in an unknown phase. It limited only
shared buffers, so the page cache still held every copy.

To look for a stall behind the `large` timeout, 8 million rows were drained on 12 busy cores and tmpfs, with 256 MB of shared
buffers and `max_wal_size = 512MB`. There was none: 27,000 changes/s, no decoding lag to speak of, and 669 MiB in the largest
node after 45 s. Each replica wrote 24 GB of WAL, 8 KB a change, because checkpoints kept forcing full-page images. `large`
has a table near its `max_wal_size` too, so the shared disk is the first suspect.

The benchmark now leaves the machine 8 GiB. With 12 million rows and 300,000 changes it did not end in 370 s either. We guessed that
the first autovacuum of each new copy took the disk, and now vacuum first; that was not measured alone. With 8 million rows and
100,000 changes, lagproof drained 2,895, 3,120 and 2,992 changes/s, and the subscription 5,911, 5,296 and 5,386.

Nearly all processes that waited for the disk during the drain were the appliers' backends. The machine read 10-13 GB and wrote about
as much, some 30 KB each way for each change and server. Four servers on one disk do 2.2 times the subscription's work in a second, but have four
times as much to do. No change was tried.

## Details omitted from the manual

### Decoding a replica's WAL

A replica's hasher reads what the applier wrote through a replication slot, and one walsender is slower than the
applier. When it lags by half a second, the agent creates a temporary slot at the end of the WAL, so that a second
walsender decodes the newer changes into a file of up to 512 MiB. That slot takes over after a transaction that both have
delivered identically, and can get a successor in turn.

| Aspect | Behavior |
|---|---|
| Requirements | PostgreSQL 15.14, 16.10, 17.6 or later. Three slots and three walsenders must remain free. Otherwise one walsender is used. |
| The permanent slot | Shows as inactive meanwhile, and is advanced every 5 s. Reading returns to it when it is within 64 MiB of the end of the WAL. |
| Any failure | Reading resumes from the permanent slot. |
| PostgreSQL 18.0 to 18.6 | These can crash while any slot is created. lagproof avoids that with `debug_logical_replication_streaming = immediate` during its own creations, on the primary too. |
| Server log | Each handover adds a slot creation and a closed connection. |

After a restart of the agent, PostgreSQL decodes the WAL again from the slot's `restart_lsn`. That advances only to a
record of the running transactions, which the server logs every 15 s and whenever a slot is created. So after each 32 MiB
of WAL, and at most every 2 s, the agent creates a temporary slot on its replica and drops it at once. This has the same
requirements as a handover, and also appears in the server's log. It is never done on the primary.
