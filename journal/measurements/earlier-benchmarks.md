# The benchmark page before the final build

This is the page as it stood at f005da61. Most figures are of older releases. The three pauses of regional reads on four shards are [void](full-size-after-the-redesigns.md).

`make bench BENCH=NAME` runs one benchmark, and `LAGPROOF_BINARY` selects another build. Each benchmark checks its
result. **A figure without a range is a single run.** The first section has figures from since 63c854af, each of the build at which it was last measured. The others were measured at release
fe3df62 or earlier, and there "Previous" is release 084bbd8.

- *[Separate hosts](../../docs/scale-test.md#benchmarks-on-separate-hosts)* means one shard on PostgreSQL 15, with an 8-core virtual
  machine for the source and for each of three replicas, 30 ms round trips and the data in memory. The hosts differ in
  speed by up to a factor of two, and the slowest replica sets lagproof's rate.
- *An idle machine* means the whole cluster on 32 cores that ran nothing else, without link delay. The two releases
  alternate, and a figure is the median and range of three runs.
- *One machine* means the same while it also did other work. Its byte counts are reliable, and its times are rough.

## One log

These ran on an idle machine (AMD EPYC, PostgreSQL 15, tmpfs) with `lagproof dev up`, one shard and a synchronous standby. The
load is `pgbench -M prepared` on 230-byte rows by key, and an SQL checksum compares the copies.

| Measure | Now | Release 63c854af | Goal |
|---|---|---|---|
| Verified one-row transactions/s from 3 million in undecoded WAL, to one replica | 252,000 and 313,000 | 107,000 (101,000-108,000) | **Missed:** 360,000 |
| Time to the next verdict after a 2-million-row update, against its time on the source | 0.57 (0.53-0.69) | 2.54 (1.51-2.77) | 0.8 |
| Replica lag during `CREATE INDEX CONCURRENTLY`, against the build's time | 0.04 (0.04-0.06) | 0.88 (0.76-0.92) | 0.2 |
| The source's processor time for a direct one-row update, against none; 64 clients | 1.24 (1.20-1.25) | 2.76 (2.75-2.83) | **Missed:** 1.2 |
| Gateway reads, against four PgBouncer processes in session mode; 64 clients | 1.03 (0.99-1.08) | 0.51 (0.50-0.54) | 0.9 |
| Gateway writes, likewise | 1.03 (0.99-1.05) | 0.96 (0.89-1.08) | 0.9 |
| Round trips of a write through a gateway that is 40 ms from the primary | 1.06 | 3.17 (3.17-3.19) | 1 |
| Seconds to a permitted cutover: 1.6 GB to three replicas over 120 MB/s and 40 ms, under 2,000 updates/s | 26 (26-31) | 24 and 28; one timeout | **Missed:** 15.4 |
| Seconds to the next match after a failover of the primary, with 2 million rows and 500 transactions/s | 0.2 (0.19-0.20) | 5.8 (4.7-6.3) | 10 |
| Seconds without regional reads then | 0.3 | 5.7 (5.5-7.3) | 5 |

The copy and the failover ran beside each other and a third test, on 16 and 8 cores. The host was busy during two runs of the first row, and a third
reached its timeout. The first row's two columns did not alternate. The batch and the index build ran beside each other, on 20 and 12 cores;
large deletes take [about twice the source's time](../decisions/large-transactions.md). An autocommit write in the simple protocol waits for two commits, and
reached about 0.65 of PgBouncer's rate on one machine. A workload like TPC-C cost the source 1.21 and 1.35 times there
(`make bench BENCH=SourceProcessorTime`); the goal is 1.1.

Four shards of the [full-size test](../../docs/scale-test.md#the-one-log-and-full-size-tests), each with 13 GB, 7,500 changes/s and 563 sessions, ran once on separate hosts, with 5,000
sequences in all and a new partition every 30 s. One source lost a third of its processor time to other tenants.

| Measure | Result | Goal |
|---|---|---|
| First permitted cutover | 678 s, 7.5 times the limit; the other three shards matched after 352 to 468 s | **Missed:** 2 times |
| Verifying the backlog of a five-minute break | 49 to 72 s, 3 to 5 times the limit | **Missed:** 2 times |
| From the command to the commit of a cutover or rollback, after a dry run and beside transactions of 3 to 10 s | 10 s | 30 s |
| The gateways' hold in each | 0.35 and 0.45 s | 0.5 s |
| The longest transaction in each | 1.3 and 1.7 s | **Missed:** 0.5 s |
| Next match, and pause of regional reads, after a lost slot | 4.9 and 5.0 s; 13 s beside the long transactions | **Missed in part:** 10 and 5 s |
| The same after a failover on PostgreSQL 15, without slots on the standby | 6.6 and 7.1 s | **Missed in part:** 10 and 5 s |

The source's processors limit the copy, which is no faster than that of release 63c854af on a busy source. The only run with all 16 shards predates several fixes, and was
[slower than that release](../measurements/full-size-after-the-redesigns.md).

On one machine with four cores, apply reached 0.60 to 0.74 of the best plain SQL on rows that were not cached; the goal is 0.8
(`go test ./internal/apply -run - -bench UncachedRows`, three runs). The digest index looked up 75,000 to 127,000 uncached keys a second
(`go test ./internal/verify/digestindex -run - -bench Uncached`).

## Drain

`Workload` times a backlog until all three replicas match. The baseline is a subscription to one replica, without verification.
`test/bench/compare_workloads.sh BINARY FIRST_SEED SEED_COUNT` starts both from undecoded WAL. Five new seeds on an idle machine gave 2.1 to 4.2 times the subscription's rate, with a median of 2.7; seven more did not finish within the run's timeout.
The figures below predate that and today's seeds: lagproof had already decoded the log and [read it ahead](../../docs/change-log.md), and the subscription had not.

| Workload | Ratio to the subscription on separate hosts | Previous | Thousand verified changes/s on an idle machine | Previous | Subscription |
|---|---|---|---|---|---|
| Billing, with exchanged unique values | 4.8 | 0.17 | 178 (177-179) | 7.8 (7.8-8.2) | 49 (47-53) |
| Queues, with reassigned unique values | 2.8 | 0.63 | 163 (148-179) | 38 (37-41) | 40 (39-40) |
| 19 KB rows, with key changes and large values | 4.2 | 1.4 | 71 (71-74) | 34 (26-34) | 19 (18-20) |
| TPC-C (go-tpc, 20 warehouses) | 3.2 | 1.3, on a smaller backlog | | | |
| Partitioned scan events | 4.2 | 2.7 | 169 (164-174) | 163 (156-171) | 53 (51-54) |
| `pgbench` | 4.6 | 2.9 | 268 (265-301) | 278 (185-286) | 79 (77-83) |

The separate hosts ran without reading ahead, and the idle machine at `BENCH_SCALE=0.6`. There, scan events and `pgbench`
are no faster than in the previous release. Those two figures are for the default batch size. This release's other figures in the table,
seeds 63 to 92, `CatchUp` on separate hosts and the [run at scale](#scale) used batches of 40,000 changes.

On 30 generated workloads (seeds 63 to 92, separate hosts) the median ratio is 3.4 and the worst 1.2; four are below 2.
On 30 more (seeds 93 to 122, one machine, `BENCH_SCALE=0.6`) the median is 3.8. Two are below 2, both mostly inserts, and
the worst is 1.3. Seed 55, with 1,600 tables and unique indexes, has 1.4 there. A table with 2,000 hash partitions takes
3.0 times as long for its first drain as one with a single partition; the goal is 2.

The goals are a ratio of 4, and of 2 for the worst workload. Rows that consecutive batches
both change are written serially, and thousands of tables leave few rows to a statement.

`CatchUp` drains narrow rows on separate hosts while the source keeps writing. It verified 185,000 changes/s while the
source wrote 91,000; the goal is 360,000 while it writes 120,000. An idle machine runs out of CPU at 173,000 (169,000-174,000),
against 161,000 (148,000-170,000) for the previous release.

`LogLink` sends a backlog to three regions over a link of 20 MB/s, on one machine. The log used 96% of the link, and left
the source's site 1.14 times.

For data several times larger than memory (`Drain/large`), the previous release drained 1.6 times as fast as the
subscription, with 2.7 disk reads a change against 1.4, on separate hosts. This release is not measured there.
On one machine, where three replicas share the disk that the subscription has to itself, both releases have a ratio of 0.85.

The digest index accounts for the difference, and its limit is one read for each row that is not cached. In 120 million rows, with less
than a quarter of the index cached, a lookup takes 1.07 disk reads (`BenchmarkColdLookup` in package `runstore`, three runs).
With PostgreSQL's own reads the limit is therefore about 2.4 a change, so the goal of 1.5 is missed.

## Adoption

`Adoption` [adopts](../../docs/adoption.md) a seed with 1% stale rows over a 100 MB/s link. These are single runs on one busy
machine, with the data in memory. The limit is the time to read and hash both copies.

| Rows | First match by copying | By adoption | Limit | Share of the data that crosses the link |
|---|---|---|---|---|
| 3.8 GB, wide | 48.5 s | 8.3 s | 3.0 s | 0.99% |
| 0.8 GB, narrow (`BENCH_SCALE=0.4`) | 26.5 s | 11.2 s | 1.1 s | 0.95% |

Both miss the goal of ten times sooner. About 3 s of each adoption precede the hashing, whatever the size. On narrow
rows, building the digest index and repairing the rows take the rest.

`StaleSeedUnderLoad` adopted a seed with 371,000 differing rows in 42 s, under 2,300 changes/s and a 60 ms round trip.

## Routine events

`Events` measures the table bytes that the primary reads and the time until the next match, on one machine.

| Event | Size | Now | Previous |
|---|---|---|---|
| A lost slot, with 19 KB rows | 42 MB | 0.34 MB, 2.2 s | 49 MB, 2.5 s |
| | 416 MB | 3.4 MB, 2.3 s | 493 MB, 2.2 s |
| Two `ADD COLUMN` and one `RENAME`; the longest time | 53 MB | 0 MB, 0.24 s | 159 MB, 0.92 s |
| | 529 MB | 0 MB, 0.27 s | 1,586 MB, 2.6 s |
| An index build above a replica's slot limit of 64 MB; that replica's bytes | 53 MB | 106 MB, 1.3 s; slot kept | 106 MB, 1.3 s; slot lost |
| | 529 MB | 1,057 MB, 12.4 s; slot kept | 1,057 MB, 9.6 s; slot lost |
| A long write transaction, ended when `status` names it; time from its end | 42 MB | 0 MB, 0.07 s | Never named: 49 MB, 2.7 s |
| | 416 MB | 0 MB, 0.05 s | Never named: 493 MB, 2.7 s |
| DDL behind a query of 60 s on a replica | 53 MB | 0 MB, 30 s | 0 MB, 60 s |
| | 529 MB | 0 MB, 30 s | 0 MB, 60 s |
| A 540 MB `bytea` in another table; time from the remedy | 42 MB | Named in 0.7 s; 0.52 MB, 2.7 s | Not named in 30 s; 49 MB, 2.2 s |
| | 416 MB | Named in 0.6 s; 5.1 MB, 3.0 s | Not named in 30 s; 493 MB, 2.4 s |
| Two DDL statements | 10,000 tables | 1.1-1.7 s | 7.0-8.4 s |

The data is in memory, so the times understate what a rescan costs. A concurrent index build reads its table twice; the previous
release read it once, and then every table of that replica. `status` named the long transaction with over 130 of the slot's 160 MB left.

An idle database with 10,000 tables costs 5% of a core on the primary's server and 8% in its agent, and 2% and 5% on a replica.

## Gateway

`make bench-gateway` runs pgbench key lookups through the gateway and through as many PgBouncer 1.18 processes as the gateway has cores, in the
same [pool mode](../../docs/gateway.md#transaction-mode). These are runs of 4 s on an idle machine, in the simple protocol and without TLS.
The figures are thousands of transactions per CPU-second.

| Mode | Clients | Cores | Gateway | PgBouncer |
|---|---|---|---|---|
| Session | 200 | 1 | 16.9 (16.1-18.3) | 18.1 (17.7-19.1) |
| | | 32 | 15.3 (14.9-16.7) | 20.5 (19.2-22.1) |
| Transaction | 1,000 | 1 | 13.2 (12.3-13.3) | 17.2 (16.3-17.3) |
| | | 32 | 13.0 (12.1-14.6) | 31.4 (30.2-32.9) |

Three quarters of the gateway's time is the kernel's sending. In transaction mode the gateway resets and
[checks](../../docs/gateway.md#libraries) a connection at each change of client, which PgBouncer does not. That costs the server more than
a key lookup: on 32 cores, it answers 60,000 lookups/s through the gateway and 282,000 through PgBouncer.

These cutovers ran at 2,000 transactions/s on an idle machine, and no session saw an error.

| Benchmark | Sessions on one shard | Longest latency of a transaction | Previous |
|---|---|---|---|
| `make bench BENCH=Cutover/local`; the longest of six cutovers | 32 | 80 ms (68-94) | 41 ms (38-89) |
| `make bench-gateway BENCHMARK=Cutover` | 9,000 | 1.3 s (0.87-1.6) | |

The previous release's figure is from separate runs. Opening 9,000 connections on the target takes about 30 s before the pause.

## Scale

One run of the [scenario](../../docs/scale-test.md) passed every correctness check, and missed four of its time goals. It had 204 GB a
copy, 65 shards, 402 nodes and four sites at 30 to 80 ms, on 152 virtual machines with 658 cores. The machines' speed varied,
and each copy fit in memory. 9,042 sessions made 124,000 changes/s with Zipf keys, and one hot shard had four times the load of
the others. PostgreSQL 15 had data checksums and huge pages, and `pacing.min_rate` was 32 MiB.


| Step | Result | Client p99, longest (ms) | Goal |
|---|---|---|---|
| No fault | | 29, 395 | |
| Copy, with three nodes killed and a power loss | The median shard matched after 136 s, and the slowest after 244 s. One site was adopted in 189 s. Nothing was recopied. | 64, 4,318 | Met |
| One region 30 s behind | Exactly the 65 planted rows were named. | 23, 145 | Met |
| Primary site isolated for 10 minutes | `verify` and `cutover` were refused. | 35, 893 | Met |
| Heal | 75 million changes were proven: the median shard in 30 s, the slowest in 48 s. | 40, 821 | **Missed:** 45 s |
| A subtree of 198,000 rows corrupted, three times | Repaired 5 to 6.5 s after the last damage. The p99 rose by 77%, 26% and 7%; on the repaired shard by -22%, 23% and 7%. | 76-84, 996 | **Missed twice:** 10% |
| Power loss of a shard's primary, target and both standbys, and a coordinator | Match after 18 s. | 3,539, 19,565 | Met |
| Two hosts with three primaries each lost, with their slots | Match 43 to 50 s after the promotion, or 199 to 225 s if the agent was lost too. | 54, 8,928 | **Missed:** 30 s |
| Rolling restart onto another version number | No mismatch. | 449, 25,875 | Met |
| Cutover and rollback, twice each | No client error. Gateways paused for at most 0.6 to 0.8 s. The longest latency was 0.8 to 1.0 s on the median shard. | 561-733, 2,124-5,056 | **Missed:** 1 s |
| Primary site cut off for 8 s and destroyed | `promote` made the target writable in 3.8 s and verified it in 4.8 s. | 11,076, 17,790 | Met |
| Independent comparison | 332 million rows have equal checksums at the three surviving sites. Of 29,815,061 acknowledged transactions, only the 119,201 after the promotion's positions are missing. | | Met |

Each session saw one error when its primary was lost or its gateway restarted. A standby's machine also failed unplanned,
and the second rollback was refused until it had been replaced.

| Miss | Cause |
|---|---|
| Heal | Most replica hosts of the two smaller sites were over 85% busy. Only three shards took over 45 s. |
| Repair | The repaired shard's host was 4 to 12 points busier. The slowest transactions were on other shards, and the p99 without a fault ranged from 29 to 47 ms with a local primary. |
| Lost hosts | The new primary finds the rows written in the gap in several rounds. A lost agent also needs a new machine (49 s) and a new digest index (100 s at `pacing.min_rate`). |
| Cutover | Each phase of the pause waits for the slowest of 65 shards. The backlog then queues for the hottest rows, as it does after a gateway's restart. |

### Extrapolation to 40 TB

These figures are arithmetic on that run. Data that does not fit in memory will be slower.

| Quantity | At 40 TB and 2.1 billion rows |
|---|---|
| Machines | The same 23 hosts per copy carry the write rate, with up to 1.9 TB of disk each for PostgreSQL. |
| Copy to first permitted cutover | 14 hours. If pacing holds a shard at the default `pacing.min_rate`, each read of it takes about 30 hours. |
| Bandwidth | 18 TB leave the source if rows compress to 0.45: 3 Gbit/s for 14 hours. |
| Digest index | 120 GB a copy at the measured 57 bytes a row; about twice that if most rows are wide. |
| Log | About 80 bytes a change: 35 GB per hour of backlog, and 80 Mbit/s to each region. |
| Scrub | 200 MB/s per site for a pass every 56 hours. |
