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

## What remains

Plain streaming, which is not paced, at least doubles the p99 in this benchmark. The load is
70% of what 32 connections complete, so a small delay in each commit turns into queueing. Costs on the source, per transaction of one
row, measured on a busy machine:

| Cost | CPU |
|---|---|
| The logical walsender, at 3,000 transactions/s | 65 µs |
| The fence, for a connection without an epoch | about 8 µs. A shortcut in the trigger removed that, but is too small a gain to touch the fence for. |

## Stalls on separate hosts

A run on many hosts had commit stalls of 3.5 s while only capture, hashing and the scrub ran. We suspected unsynced writes of the node
and hint bits set by the scrub. The logs of a later, smaller run support neither:

- All 6,802 application statements above 1 s on six sources were updates of the table with the hot rows. None was a `COMMIT`.
- The checkpoints that we looked at synced in under 0.15 s, I/O wait was 0-3%, and the hosts wrote 4-25 MB/s. They had 0-25% idle time, and on the one
  with the longest stalls 6-15% of the time was stolen.
- Stalls of 1.0-1.3 s recurred every 21.5 s on several hosts at once, and began before `lagproof start`.

So they look like queues on row locks on hosts short of CPU. What recurs every 21.5 s is unknown.
