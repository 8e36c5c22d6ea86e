# Apply without cliffs

## Problem

The applier found a unique violation by its error, rolled the batch back and bisected it. `test/workloadgen` generates
schemas and workloads from a seed, and showed what that costs: on separate hosts, 084bbd8 drained six of ten seeds at
0.14 to 0.51 times the speed of a subscription. Every ratio below is one run of `BenchmarkWorkload`. Identical replicas
on different hosts differed by up to a factor of two in one run, so only large differences mean anything.

## Options

| Option | Result |
|---|---|
| Delete and insert every row whose index inputs change | Not built. The log lacks old values, and between batches an early insert still meets a value that is not released yet. |
| Ask the server for a fingerprint of each index entry before and after the batch, and order only the rows that depend on each other | Chosen. Billing 0.17x to 4.3x, queues 0.63x to 2.3x, seed 1 0.14x to 6.7x. The same commit coalesces key changes and pipelines prepares, so their gains are not known apart. |
| Delete and insert contested rows with unchanged TOAST values, through `RETURNING` (ca59e00) | Seed 3 stayed at 0.80x: it rewrote 19 KB for each exchanged row, on the serial path. |
| Write those rows in log order, through the log's own intermediate values (bede964) | Chosen. Seed 3 0.80x to 2.8x, seed 4 0.79x to 1.9x. |
| Batches of 40,000 changes and 16 MiB instead of 10,000 and 4 MiB | Within the noise: seed 5 1.07x to 1.34x, 12 1.9x to 2.2x, 16 1.9x to 2.1x, 23 1.3x to 1.2x, queues 3.1x to 2.8x. Kept at first, because it divides the statements per change; see "Batch size". |
| Order the rows of an exclusion constraint by whole entries, and by equality columns only after a first conflict | Chosen, because a constraint without an equality column made all its rows serial (seeds 12 and 23). Not measured by itself. |

Two wrong guesses: 16 bits for the other columns of an exclusion constraint seemed enough, but seed 3 met a violation that a
collision would explain, so there are 28. And the worst ratios of the first search looked like apply, while the hosts were idle: after a long
block, the log's stream was silent for 3 to 7 s until its idle timeout. Reading ahead replaced that path.

## Searches

| Seeds | Worst | Median | At 2x or more |
|---|---|---|---|
| 1 to 30, before reading ahead | 0.80x | 2.7x | 20 of 30 |
| 31 to 62 | 0.77x | 3.1x | 28 of 32 |
| 63 to 92 (37956ee) | 1.21x | 3.4x | 26 of 30 |
| 93 to 122 (194678d; one machine, partly shared, at 0.6 of the scale) | 1.27x | 3.75x | 28 of 30 |

The fourth search stalled in the set-up of seed 100 (source-cost.md), and continued from that seed with the fix.

The third search had four seeds below 2x. Three of them ran again on other hosts, at 40cfe96.

| Seed | Search | Again | Cause |
|---|---|---|---|
| 85: rewritten 19 KB rows | 1.21x | 2.39x | The agent used up to 4.5 cores. Between the two builds lies the fix of the soft memory limit (many-tables.md); we did not isolate it. |
| 74: 1,770 tables | 1.79x | | See many-tables.md. |
| 87: hot 19 KB rows that exchange a unique value | 1.84x | 0.99x | A snapshot of our own; see below. |
| 82: 19 KB rows and DDL | 1.95x | 3.66x | One replica took 9.7 s and the others 4 s. Not traced. |

## Hot rows behind a snapshot

In the second run of seed 87 the three replicas applied the same log in 2.6, 9.5 and 24.7 s, each with one busy backend. `perf` had
`heap_hot_search_buffer` first, at 21%: every write of a hot key walked its dead versions.

The first guess was that a batch cannot prune its own versions, so that the cost grows with the square of its size. Limiting the batch size by
the count of such visits changed nothing (13.0 to 14.6 s, against 12.6 to 13.0), and was not committed.

`pg_stat_activity` showed the cause. The temporary slot of parallel decoding was created by the SQL function, whose statement holds a snapshot
while it waits for the running batches. Those became slower because of that snapshot, which prolonged the wait. The replication command holds none.
On one busy machine the drain fell from 12.6-16.7 s (two runs) to 4.5-6.7 s (two runs). With the batch limit on top it took 5.5-7.6 s.
That commit (11ab896) missed a second caller, which used an ordinary connection and so logged no restart point until e1add49.

## Three alternating runs

On an idle machine, 63e7369 against 084bbd8: billing 23 times as fast, queues 4.3 and 19 KB rows 2.1. `pgbench` is unchanged, and events
are 11% slower, outside the range. On separate hosts both had seemed to gain 1.6 times, from single runs; that may have been the hosts.

## Batch size

Keeping 40,000 changes on a result within the noise was wrong. On an idle machine it made `CatchUp` slower than 084bbd8: 132,000 changes/s
(126-152) against 160,000 (139-169). `Drain/uniform` fell to 170,000-188,000 from 217,000-220,000, and had 207,000-210,000 with 10,000 changes.

| Thousand changes/s, single runs | pgbench | Billing | Queues | Events | Seed 64 | Seed 65 |
|---|---|---|---|---|---|---|
| 40,000 changes | 182 | 182 | 168 | 165 | 182 | 78 |
| 10,000 changes | 338 | 204 | 209 | 180 | 146 | 103 |

Since b89d86f a batch has 10,000 changes, and up to four times that if it writes many tables. Seeds 64 to 71 stayed within 10%, except
seed 65, which gained 22%. Three alternating runs of that commit and 084bbd8 gave `CatchUp` 173 (169-174) against 161 (148-170),
`pgbench` 268 (265-301) against 278 (185-286), and events 169 (164-174) against 163 (156-171). The separate hosts were not measured again.

## From undecoded WAL, on five cores

One run each at half the scale, with one replica. The source, the replica and all nodes shared five cores of a busy machine, and kept more than four busy in most runs, whereas a
subscription needs two. So these are lower bounds, and **the goals of 2x and 4x are not shown**.

| Workload | Ratio |
|---|---|
| `batches` | 0.65, and 1.2 after [the fix for the primary's restart points](slot-restart.md) |
| Before that fix: `billing`, `rotation`, `indexes`, `documents`, seed 7001, `queues`, `json` | 0.88, 1.0, 1.1, 1.5, 1.8, 2.0, 2.2 |
| After it: seeds 7002 to 7004 | 1.9, 1.7, 1.7 |

On 32 idle cores with three replicas, at the full scale and with that fix (2824ec0a), seeds 7001, 7003, 7007, 7008 and 7009 gave 2.9, 2.5, 4.2, 2.1 and 2.7. So the worst of those meets its goal, and
the median of 2.7 misses 4. Other seeds did not end within the run's time limit. One of them, 7005, spends 104 s in its set-up on five cores, and then gives 1.3.

Before the fix, a continuous scrub ran beside the drains. `batches`, `billing` and `indexes` then had seconds with half of the cores idle. The seeds after it had none.

## What remains

| Miss | Observation | Limit |
|---|---|---|
| Queues, and skewed seeds | About two of eight backends are active; the others wait for an earlier commit. | A key of the previous batch is written after that commits, on one connection. By arithmetic that is about 40% of the writes of queues, which bounds it at 2.5 backends. |
| Events | The replica's walsender uses 92 to 100% of a core. | One walsender decodes about 250,000 changes/s on these hosts. |
| TPC-C: 2.3x on one machine, for 307,000 changes | In 2.7 s: backends 7.4 s, agent 4.1 s, walsender 1.8 s. Hash table searches and B-tree comparisons lead, at 5% each. The last 0.5 s follow the last commit. | The walsender's 1.8 s allow 3.4x, and 13 s on eight cores 3.7x. |
| Seed 122, inserts into 200 tables without a key: 1.27x and 1.18x | The subscription inserts 131,000 rows/s. In 2.6 s: agent 6.2 s, backends 4.4 s, walsender 1.4 s. The agent's profile is flat, and the last 0.7 s follow the last commit. | 12 s on eight cores allow 2.0x, and the walsender 2.2x. |
| Seed 97, mostly inserts, in transactions of up to 10,000 rows: 1.45x, and 1.84x on a quiet machine | The subscription makes 89,000 changes/s. In 2.5 s: backends 5.2 s, agent 3.7 s, walsender 2.0 s. | The walsender allows 2.3x. |
| Thousands of tables | See many-tables.md. | |
| `CatchUp`: 185,000 changes/s under load, goal 360,000 | Profiled on one machine, which ran out of CPU. Each replica used 2 cores in its agent, 2 to 2.5 in backends and 0.7 in its walsender. The agent's profile is flat: digest index 17%, capture 15%, following the log 13%, building statements 10%, planning 8%, conversion 7%. System calls are 29% of it. | At 8 to 10 µs a row, the goal takes 3 to 3.6 cores of backends; with one walsender at 250,000 changes/s it needs parallel decoding all the time. |
