# Adopting a seeded target

40 TB needs over four days on a 100 MB/s link, so such a database travels as a backup, and `start` refused it as not empty.

## An adoption is a resync

One transaction replaces schema `lagproof`, closes the fence, sets the identity and compares the schema. `check --adopt` runs
the same transaction and rolls it back. The copy then starts in `resync_required`, so no new path moves rows.

- Every stored property of a physical copy equals the source's. The target therefore holds a random advisory lock, and the
  primary's agent tests it.
- The fork LSN alone names no position for a backup that started without a promotion, because it stays on the same timeline.
  The agent reads the log from the inherited anchor to the first transaction that `pg_xact_status` does not show as
  committed, bounded by the timeline switch or the last checkpoint. A wrong result only adds rows to the resync.
  Under load, a promoted standby and a backup of a replica each needed no repaired row.
- A copy that has never matched is refused as a donor for the primary.

## Localization was the worst gap

Single runs on a busy 32-core machine, in tmpfs, with one target, 100 MB/s, 30 ms and 1% of the rows stale:

| Rows | Copy | Adoption, first version | Its link bytes |
|---|---|---|---|
| 80,000 of 19 KB | 18.8 s | 7.2 s | 1.05% of the row text |
| 3.2 million of 244 B | 9.6 s | 15.1 s | 4.4% |

Adopting narrow rows was slower than copying them. The link counters showed why: at 1% nearly every leaf differs, so the
primary listed a 9-byte fingerprint of every row, one request at a time.

A deeper tree would need about 2.6 bytes a row by calculation, and was not built. An invertible Bloom lookup table needs
about 0.4, and yields the same response as the list. Keys are hashed, so one batch predicts the density of the next. A sketch that
does not decode, or a replica of the previous release, falls back to the list. The batches now also run concurrently.
The sketch accounts for the bytes; the time was not measured for each change alone.

| 4 million narrow rows | Before | After |
|---|---|---|
| `start` | 1.8 s | 1.8 s |
| Hashing | 3 s | 3 s |
| Localization | 7.6 s | 0.8 s |
| Repair of 40,212 rows, to the match | 3.3 s | 5.2 s |
| Total | 16.0 s | 10.8 s; later runs 10.9 s and, on a busier machine, 15.5 s |
| Link bytes, both ways | 43 MB | 8.7 MB |

The benchmark then adopted 3.2 million narrow rows in 9.9 s with 0.92% of their bytes on the link, and copied them in 10.5 s.
The goal of a first match ten times sooner than a copy is missed. Repair, which wrote about 10,000 rows a second on one
connection, was then the longest step for narrow rows.

## A seed with many stale rows

On separate hosts, the adoption of a seed that lacked 16 minutes of writes had not ended after 10 minutes.
`BenchmarkStaleSeedUnderLoad` has the same kinds of writes. We expected the round trips to dominate. Timing each batch
and profiling both agents showed more causes. The machine's load average was 80 to 230, so the times only rank them.

| Cause | Evidence | Change |
|---|---|---|
| Each unique conflict sent its batch to the applier's path of one row at a time. | 20,000 rows took 5.7 to 7.5 s to write with exchanged values, and 0.3 s in a table without. | One indexed statement for each violated index evicts all conflicting rows. 10,000 rows then took 0.45 s. |
| Read, stage, marker and write ran in sequence. | The write was 10 to 25% of a batch without conflicts. | A resync keeps four batches in flight, each with its own marker and proof. |
| Reads of 128 keys, 1 ms apart | 0.3 s for 10,000 rows, the longest serial step once batches overlapped | A resync reads up to 2,048 keys a statement. Pacing still applies. |
| The ledger decoded every row again after a full localization, to find obsolete ones. | 5.8 of the agent's 8.6 CPU-seconds in one profile | It keeps the lowest position of each table's differences, and skips the sweep. |
| One connection wrote each batch, with pglz. | 8 MiB of wide rows took about 1 s. | LZ4, and up to four connections in a resync: 0.15 s on a quieter machine without load. |
| One conflict sent the changes of every table to the applier's slow path. | A third of the replica agent's CPU time | The applier retries table by table. Not measured alone. |
| A pass that overtook a long localization slept for ten times its scan. | Found by reading | The sleep ends with that localization. |
| `repair.max_concurrency` admitted 8 of 65 shards. | Found by reading | A resync takes no permit. |

Concurrent writers need two phases: with deletion and insertion in one transaction, two chunks that exchange a unique
value deadlock. Between the phases the rows are absent, so a copy that serves reads still writes one transaction.
An agent of the first release keeps one staged batch, and its empty response turns the pipeline off.

| Differing rows | Before | After |
|---|---|---|
| 371,000 | 85.5 s (load average falling from 160 to 33) | 41.6 s (load average 150 to 160) |
| 1.8 million | Stopped unfinished after 5.5 minutes | 178 s, with only the first two changes and the last two |

These are single runs. At a load average of 300 to 470, a later build still had 200,000 of the 1.8 million rows left when
its 7 minutes ended. The ledger is the next limit: it opens and closes about 50,000 rows a second on one goroutine. A
table without a key still costs three scans for each batch.

With 1% stale rows, 3.8 GB of wide rows took 8.1 and 8.3 s against 48.5 s for a copy. In the first run 3.2 s preceded the
hashing, which took 2.9 s where plain reading and hashing took 2.2 s, and `repair.rate` accounted for most of the 1.4 s of
repair. Without the fixed part that is about 11 times sooner, which no larger run has confirmed. 3.2 million narrow rows
took 13.1 and 11.2 s on this busier machine: in the first run 5 s to build the digest indexes, 1.2 s to localize and 2.8 s
to repair. Reading and hashing alone take 1.1 s, so the digest index is their bottleneck now.

## The estimate

The link probe reported 95 MiB/s on a link capped at 100 MB/s. The read sample alone predicted 5 s for an adoption that took
10.9 s, because it omits `start` and the writes of the digest index. A cost for each row now stands for the latter.

## Chaos

The first schedules failed for two reasons that were faults of the schedule. Direct clients wrote to seeds before their
adoption, which no fence can prevent, and backups inherited prepared transactions, which `check` refuses. The clients now
avoid a seed, and the schedule applies the printed remedy. Seeds 1 to 8 then passed, with 117 faults and 32 cutovers.

## Details omitted from the manual

### Adopting a seeded target

A physical copy taken during the migration continues from the position at which it was copied, if the log still has
that position. Any other seed continues from the head of the log. DDL that ran between `start` and the adoption is replayed
on a seed that was taken after `start` and includes schema `lagproof`.

### Duration

Before `start`, `check` reads random pages of the largest tables for half a second, and measures each link for up to a second.
It estimates both ways from those speeds. It cannot measure writes, so it assumes that indexes are built at 100 MiB/s and that
repair corrects 10,000 rows a second in each shard. `make bench BENCH=Adoption` measures both ways.
