# Pacing reads by the application's latency

## Problem

At 70% load the source's commit p99 rose from 11 ms to 4,900 ms during the copy and 1,500 ms during a scrub. The first
guess was that the benchmark was at fault, because six servers shared one disk. With the source on its own cores and
disk the p99 still reached 463 ms, and 945 ms with the agent on the source's machine. So the reads themselves matter.

## Options

lagproof sees a server only through SQL: it knows neither its cores nor its disk, and cannot lower a backend's priority.

| Option | Verdict |
|---|---|
| A fixed low rate while the source has any load | Not built. A production source always has load, and a rate that is safe on 4 cores takes months for 40 TB on 64. |
| Time a probe commit against a baseline | Not built. It writes to the source, includes the agent's own scheduling, yields 50 samples a second, and a baseline goes stale within a copy of days. |
| `pg_stat_database.active_time` per transaction | Not built. Backends report it once a second at best, and it includes lagproof's own reads. |
| Count transactions in flight from `pg_current_snapshot()` | Not built. It is cheap, but misses readers and counts lagproof's markers. |
| Sample the age of running statements, with and without reads | Chosen. The server measures it, each sample holds one value for each active session, and long statements are sampled more often, which favours the tail. |

The pauses supply the baseline, 1.3 s old at most. The controller integrates the difference of the mean logarithms. Its steps
are bounded equally in both directions: with the usual slow increase and fast decrease, noise alone drives the rate to the
floor. In the simulation of `controller_test.go`, with 10% noise, the mean rate is within 20% of the ideal one.

## Mistakes

- The first version had no limit until its first sample. All eight chunks started in that moment, and then shared the low
  rate, each with an open snapshot. Reads now wait for the first sample, and a chunk starts only while the running ones leave
  some of the rate unused. A semaphore would have let a read that waits for a dead target block the others.
- That admission gave a new read 50 ms to reach the governor. On a machine that was short of CPU, connecting took longer, and all
  eight chunks started again (one failure of `TestCopyYieldsToABusySourceAndResumesWhenItIsIdle`; a delay of 900 ms before the
  first block starts them all). A read now blocks admission until its first block, and waits before each send instead of after it.
- One sample cannot show that a server with one to four running statements is busy, so it started without a limit too. If the
  first sample has any statement, reads now wait for up to ten.
- Queued keys were paced too. A pause gives a hot key time to move again, so they are exempt.
- To make a backlog quickly, `SourceLatency` wrote a burst of a million changes before the drain. The p99 of that phase was
  103 ms, most likely from pruning and decoding the burst. The backlog now comes from the measured load.

## Three runs

One run had given a p99 of 22 ms for the paced copy and 27 ms for the scrub, against 463 and 278 ms without pacing (945 and 283 ms with the agent on the
source's machine). We concluded that paced reads add little to streaming. **That did not reproduce:** three runs gave 157-334 and 48-447 ms. What pacing
does achieve is the median during the copy, 2.1-2.7 ms against 765-1,123 in v0.1.0.

Two of those copies took about 48 s, which is the minimum rate, so the controller had nothing more to give. We suspected a single stall, such as a lock in `start`, and
sampled `pg_stat_activity` every 20 ms through a fourth run:

- No statement ran for more than 55 ms, so that run had no long stall. Its latencies of seconds were queueing in the client.
- Of 30 active backends, about 16 waited for the standby and 9 for the WAL write.
- The capacity was 8,400 commits/s at the calibration, and fell to 4,800-5,700 before lagproof had started. The source alone then had a p99 of 433 ms. With capture running
  it completed 3,500-7,500 a second, so capture's own cost could not be separated from the host's.

The goal of 10% needs a source with dedicated cores and disk to be measured at all. One weakness follows from the design and is untested: once
every client connection is busy, the queue is in the client, and the age of running statements no longer shows its length.

## The cause of the tail

We assumed that the paced reads caused it, and were wrong. A temporary sampler in `SourceLatency` recorded wait events every 20 ms,
the CPU time of every backend, the steal time of each group of cores, the WAL position and the disk's counters. It split each latency into the time in the
server and the time in the client's queue. Six runs on the 32-core machine, p99 in ms:

| Run | Commits/s | Alone | Copy | Streaming | `scrub` |
|---|---|---|---|---|---|
| 1, with 2-3 of the source's 8 cores stolen at first | 2,800 | 242 | 399 | 3 | 5 |
| 2 | 12,300 | 21 | 812 | 226 | 603 |
| 3 | 11,700 | 14 | 258 | 58 | 291 |
| 4 | 11,700 | 11 | 773 | 143 | 671 |
| 5 | 12,200 | 7 | 47 | 20 | 112 |
| 6 | 13,400 | 15 | 62 | 25 | 94 |

In runs 2 to 6 the p99 inside the server was 2-3 ms alone and 4-6 ms in every other phase. The rest is the client's queue: 32 connections at 2.6 ms a commit
complete 12,300 a second, which is the offered load. The source therefore had almost no spare capacity, and each brief delay left a queue for seconds.

| Candidate | Evidence | Verdict |
|---|---|---|
| Our reads | The scrub's backends used 0.04-0.07 cores and the copy's about 0.03. The WAL stayed at 5 MB/s and disk writes did not rise. | No. That also rules out hint bits, full-page writes and forced checkpoints, for this data set. |
| Locks and slot creation in `start` | No lock wait among the leading events. Checks, schema queries and chunk planning take about one more core for half a second. | A queue of 25-60 ms, once. Left. |
| The fence | The application's backends went from 2.5 to 3.5-3.9 cores. `perf` showed 19% of the source's processors in the trigger, more than in the `UPDATE` itself. | **Yes**, in every phase. |
| The logical walsender | 0.55-0.67 cores, or about 50 µs a transaction. | Yes. A subscription needs one too. |
| The replicas | The worst intervals are the end of the copy, when they build indexes and scrub, and the start of `scrub`. They are idle, so they run unpaced on 13-15 cores, and up to 2 of the source's cores are then stolen. | Yes, but only because they share its virtual machine. |
| New WAL segments | 107 of 119 intervals with a commit above 15 ms were within 0.25 s of a segment boundary, which comes every 3 s. The six that we listed above 60 ms (up to 164) had `WALInit` waits. No checkpoint recycles segments within a run. | Yes, also for the source alone. It explains why that p99 is either about 5 or 10-20 ms. |

The control for the replicas ran 14 loops of `sort` on their cores for 3 s, before `lagproof start`. The source's p99 was 14, 23, 51, 398, 911 and 963 ms,
with 0.0, 0.35, 0.38, 0.83, 2.0 and 2.1 of its cores stolen. The built-in sync loads one replica on one core, so it escapes this. We left the benchmark as it is.

### The trigger

An earlier measurement gave 8 µs for a client without an epoch, and we had dismissed a shortcut as too small a gain. That benchmark loops inside one
transaction. With one statement a transaction, PL/pgSQL initializes every expression again each time, and 32 backends evict each other's caches.
`perf` at 10,000 transactions/s on four cores of a busy machine, one run each; the index scan of the same run (26-49 µs) is the unit, because the machine's speed varied:

| Trigger | No epoch, µs | In scans | With an epoch, in scans |
|---|---|---|---|
| Calls `check_fence` | 102 | 2.7 | 1.09 |
| Empty function, the lower bound for PL/pgSQL | 15 | 0.5 | |
| A second condition for a write in the second already recorded (chosen) | 52 | 1.3 | 1.05 |
| Three other arrangements of the two conditions | 43-58 | 1.2 | 1.04-1.13 |
| Nested conditions, with and without `SECURITY DEFINER` | 41, 42 | 1.2, 1.3 | 1.11 |
| Only the condition for no epoch, in the function or as the trigger's `WHEN` | 32, 33 | 1.1 | |

The chosen form leaves the path with an epoch untouched, and accepts only what `check_fence` would accept without writing anything.
Three alternating runs with the sampler, in the order in which they ran:

| | Before | After |
|---|---|---|
| Commits/s | 12,600, 10,500, 12,000 | 12,200, 9,600, 13,600 |
| Backend CPU per commit, streaming minus alone (µs) | 89, 100, 60 | 52, 11, 43 |
| p99 alone (ms) | 110, 8, 18 | 23, 18, 4 |
| Copy, p50 | 579, 1,245, 112 | 2.5, 2.4, 1.8 |
| Copy, p99 | 1,670, 2,113, 485 | 483, 90, 23 |
| Streaming, p99 | 320, 575, 136 | 23, 10, 16 |
| `scrub`, p99 | 587, 992, 49 | 117, 61, 23 |

The next three pairs, without the sampler, **showed no gain**. In five of the six runs the virtual machine waited 55-231 s for its host's processors,
against 1-78 s above, and in the first pair the source stayed overloaded after `uninstall`.

| p99 (ms) | Before | After |
|---|---|---|
| Wait for the host (s) | 231, 100, 55 | 182, 81, 1 |
| Alone, before | 108, 14, 11 | 12, 15, 13 |
| Copy | 2,342, 5,157, 5,256 | 1,738, 5,657, 131 |
| Streaming | 923, 2,213, 1,244 | 1,448, 2,038, 20 |
| Drain | 1,689, 1,036, 79 | 1,631, 908, 189 |
| `scrub` | 8,001, 5,981, 49 | 8,638, 2,394, 133 |
| Alone, after | 5,388, 14, 6 | 1,955, 12, 11 |

We repeated those three pairs once, on another instance, which waited 1-2 s for its host in each run. The copy and the drain gained in every pair, and `scrub` in two.

| p99 (ms) | Before | After |
|---|---|---|
| Alone, before | 96, 13, 16 | 8, 14, 16 |
| Copy | 171, 65, 293 | 37, 18, 55 |
| Streaming | 85, 21, 22 | 23, 7, 20 |
| Drain | 26, 108, 199 | 19, 20, 49 |
| `scrub` | 34, 602, 84 | 16, 16, 127 |
| Alone, after | 12, 23, 15 | 8, 8, 12 |

## What remains

The trigger's 40 µs and the walsender's 50 µs add about 40% to the 220 µs of a one-row transaction, and no pacing removes them. A trigger in C would need an
extension, which managed services refuse. The walsender needs 9 µs a transaction on a backlog ([slot-reading.md](../measurements/slot-reading.md)); holding a live
stream in that state would add tens of milliseconds to `verify` and to a cutover, and was not tried.

## Stalls on separate hosts

A run on many hosts had commit stalls of 3.5 s while only capture, hashing and the scrub ran. We suspected unsynced writes of the node
and hint bits set by the scrub. The logs of a later, smaller run support neither:

- All 6,802 application statements above 1 s on six sources were updates of the table with the hot rows. None was a `COMMIT`.
- The checkpoints that we looked at synced in under 0.15 s, I/O wait was 0-3%, and the hosts wrote 4-25 MB/s. They had 0-25% idle time, and on the one
  with the longest stalls 6-15% of the time was stolen.
- Stalls of 1.0-1.3 s recurred every 21.5 s on several hosts at once, and began before `lagproof start`.

So they look like queues on row locks on hosts short of CPU. What recurs every 21.5 s is unknown.

## The floor under TPC-C

On an overloaded machine, `LiveCopy/tpcc` loaded 416 MB in 120 s, mostly with one read at a time (one run). Reading the controller
gave four causes, which we did not measure apart:

- Its tolerance was 3% of a statement's duration. On a saturated server that is about 3% of the processors.
- Each step came from one pause, whose noise exceeds that tolerance, so nearly every step had the maximum size in a random direction.
- The rate was cut to twice the last cycle's throughput, so each phase without reads reset it.
- The fence and the decoding cost the application the same at any rate, so the floor could not give that loss back.

The controller now measures throughput too, as transaction IDs per second without the scrub's own markers. It fits
slowdown = cost x rate over about twelve pauses, subtracts one standard error, and solves for the tolerance. In the simulation, with 10%
noise in throughput and 20% in latency, harmless reads get over 99% of the link, and harmful ones 1.0 to 1.5 times the ideal rate.
Pauses took 27% of the time even when the link was the limit; they now take 7% there.

An index check used to pay for its table beforehand. That protected nothing, and the fit would take those bytes for harmless reads.

## The ramp

On separate hosts a copy loaded 268 MB in its first 15 s. Three causes follow from the code; the figures are from simulations:

- The rate started at 16 MiB/s and doubled every 1.3 s, and the standard error of two or three observations was often so small that noise
  stopped it. It now starts at 32 MiB/s, quadruples twice, and widens the error of a small sample. Reaching 240 MiB/s takes 2 cycles instead of 4.9.
- The source's first scrub asks for whole chunks on several connections, and the copy admits no second read while the first one waits. The scrub
  now gets a fifth of the rate while the rate delays the copy or repair. The total time at a binding rate stays the same, but the targets'
  index builds and scrubs now overlap the rest of the source's scrub.
- With the wider error, an application that had all but stopped let the rate run away for a few cycles, because its loss cannot exceed 100% and
  so fits no line. A slowdown of four times the tolerance now stops the growth.

`LiveCopy` afterwards, one run each, with all sites on one overloaded machine, so the targets also slowed the source:

| Case | Load average | Loading | First match | Changes/s alone, during the copy, and streaming |
|---|---|---|---|---|
| `wide`, 1.25 GB | 50-70 | 130 MB/s | 91 MB/s | 2,020, 2,070, 2,030 |
| `narrow`, 0.66 GB | 50-70 | 105 MB/s | 52 MB/s | 2,000, 2,060, 1,960 |
| `tpcc`, 0.71 GB | 55 | 29 MB/s | 16 MB/s | 32,000, 26,000, 29,200 |
| `tpcc`, 0.71 GB | 275 | 38 MB/s | 9 MB/s | 14,700, 12,100, 12,400 |

The rate leaves its floor under TPC-C, but the application lost 18-19% against running alone, of which streaming alone costs 9-16%.
The targets' index builds and first scrub still follow the load, and take 20% of the time for wide rows and 35% for narrow ones.

## Details omitted from the manual

### Pacing

| The application runs, on average | Reads |
|---|---|
| Fewer than half a statement at a time | Have no limit. |
| More | Share one rate, which starts at twice `pacing.min_rate` and adapts every 1.3 s. |

On a busy copy the reads pause for 0.35 s of every 1.3 s, or of every 5.2 s while something other than the rate limits them.
The agent compares the application during the pauses with the rest of the time, over about the last twelve pauses. It chooses
the rate at which running reads cost about 7% of the write transactions or lengthen statements by about 20%, whichever is lower.
The comparison needs no baseline, so it follows a workload that changes.
The initial copy also reads fewer chunks at a time, so that a low rate does not lengthen every snapshot.

The metric `lagproof_pacing_bytes_per_second` shows the rate. [Benchmarks](../../docs/benchmarks.md) has the effect.

| To | Use |
|---|---|
| Finish sooner at the application's expense | A higher `pacing.min_rate`. The default of 8 MiB/s reads 500 GB a day. |
| Read less | `lagproof throttle`, or `copy.rate`, `scrub.rate`, `scrub.foreground_rate` and `repair.rate`. The lower limit applies. |
| Stop reading | `lagproof pause` |
