# Restarting a replica's hasher at peak load

## Problem

After a replica's agent was killed at 120,000 changes/s, the first verdict came 5.7 s (3.2-7.6) after its restart, against a
goal of 5 s. The suspect was the slot's `restart_lsn`, from which PostgreSQL decodes again. It moves only when the walsender
reads a `running_xacts` record, which the background writer logs every 15 s.

`BenchmarkReconnection` confirmed that, and showed that the first estimate of up to 15 s of WAL was too low. Apply transactions
overlap, so one is almost always open at such a record, and the slot can then restart only at the previous one: 15 to 30 s back.

## Options

| Option | Assessment |
|---|---|
| `pg_log_standby_snapshot()` | Absent from 15, and needs a grant elsewhere. It would be a second path beside one for 15. |
| `CHECKPOINT` | Needs a privilege, writes every dirty page and brings back full-page images. |
| A new slot at the end of the WAL after a restart | The permanent slot must still deliver the changes up to it. |
| Create and drop a temporary logical slot (chosen) | Logs the record on every version, with the `REPLICATION` attribute alone. Parallel decoding already creates such slots. |

The price is a backend that decodes until the open transactions have ended, and a few lines in the replica's server log. So it
happens only after 32 MiB of WAL and at most every 2 s, which leaves a quiet replica almost alone.
The primary is left as it is, because slot creation there would wait for the application's transactions.

## Result

`go test ./internal/capture -run '^$' -bench Reconnection -benchtime 1x`: PostgreSQL 15, 120,000 inserts/s, 5 cores of a busy
machine, three alternating runs with five reconnections each. Median (range).

| | WAL decoded again, MB | Until the reader's last transaction, s |
|---|---|---|
| The server's own records | 798 (112-1,025) | 7.3 (1.2-10.4) |
| With temporary slots | 97 (68-174) | 0.9 (0.6-1.9) |

The chaos schedules write too little to reach 32 MiB, so four of them (two mixed, two compound) also ran on a build that creates a
slot up to every 100 ms. They had no violation.

The first attempt at `make chaos-peak` with this change had no result. It shared the machine with other chaos schedules, at a load average
of 280 or more, and neither finished run completed the initial copy within two minutes, before any fault.

## Later: the primary too

A timeline of the workload `batches` showed nothing applied for the first 4.5 s of a drain of 9 s. One walsender was reading the set-up's insert of a million rows again, which had been
confirmed long before. A primary that kept up logged no restart points, so every takeover, restart or failover began 15 to 30 s of WAL back. It now gets one each second while that
distance exceeds 64 MiB, and the wait for the application's transactions ends after a second. In one run each on five busy cores, the drain took 10.5 s before and 6.6 s after,
which is 0.65 and 1.2 times a subscription's speed there.

## The whole cluster at peak load

Seconds, as median (range) of three runs of `make chaos-peak`, on 32 AMD EPYC cores with every disk in memory. Before, on `b4dc708`:

| Process | Longest time without a verdict | First verdict | Match of a new checkpoint | Clients with an error |
|---|---|---|---|---|
| Primary's agent and log store | 5.7 (5.7-6.0) | 0.3 (0.2-0.6) | 1.9 (1.8-3.0) | None |
| Primary's second log store | 2.7 (2.2-4.3) | 0.5 (0.2-0.6) | 0.9 (0.3-2.8) | None |
| Replica's agent | 11.0 (8.5-12.9) | 5.7 (3.2-7.6) | 8.6 (6.1-10.5) | None |
| Gateway in the primary site | 1.0 (0.6-1.1) | 0.1 (0.1-0.2) | 0.1 (0.1-0.2) | Its own |
| Another gateway | 1.0 (1.0-1.1) | 0.1 (0.0-0.1) | 0.1 (0.1-0.1) | Its own |
| Coordinator member | 1.0 (0.9-2.4) | 0.5 (0.5-0.5) | 0.7 (0.5-1.1) | None |

After, on `27e895f` and an otherwise idle machine, seeds 1 to 3 had no violation. The
[results below](#losing-a-node-at-peak-load) have the whole table. For the replica's agent:

| Seed | Longest time without a verdict | First verdict | Match of a new checkpoint |
|---|---|---|---|
| 1 | 7.9 | 2.5 | 5.4 |
| 2 | 8.6 | 3.2 | 7.1 |
| 3 | 7.6 | 2.2 | 4.9 |

The first verdict now meets the goal of 5 s in every run. The match of a new checkpoint takes longer than that in two. The two
series did not alternate, their ranges meet or overlap, and the builds differ by more than this change.

## Cost in a drain

`make bench BENCH=Drain/uniform BENCH_SCALE=0.5`, three alternating runs on the same idle machine, after its memory was touched once.

| Build | Verified changes/s | Subscription, changes/s | Ratio |
|---|---|---|---|
| `969b147`, without temporary slots | 207,000, 219,000, 204,000 | 64,500, 65,200, 63,900 | 3.21, 3.36, 3.18 |
| `27e895f` | 213,000, 223,000, 224,000 | 63,300, 63,100, 65,900 | 3.37, 3.54, 3.40 |

No cost is visible. The median is 8% higher, but the ranges overlap, so that is no proven gain. The comparison covers every change
between the two builds, not this one alone. Each build ran its own benchmark code, whose payloads have the same size: MD5 digits
in the older and SHA-512 digits in the newer. Each of the newer build's drains followed a peak schedule.

## Details omitted from the manual

### Losing a node at peak load

The goal is that verdicts resume within 5 s of a node's takeover or restart, and that only a dead gateway's own clients
see an error. **Every node meets it** in all three runs; the slowest first verdict came 3.2 s after a restart.

`make chaos-peak` kills one lagproof process at a time and restarts it after 5 s. These are 3 runs of `27e895f` on a 32-core AMD EPYC
machine with every disk in memory: one shard of 2 million rows, and 119,000 changes/s in 3,000 transactions/s through two
gateways. A dead gateway takes its half of the load away, and its clients then catch up at about 160,000 changes/s.

Times are seconds, as median (range). The first verdict and the match of a new checkpoint count from the restart.

| Process | Longest time without a verdict | First verdict | Match of a new checkpoint | Clients with an error |
|---|---|---|---|---|
| Primary's agent and log store | 5.6 (5.5-5.8) | 0.0 (0.0-0.4) | 1.8 (1.4-2.6) | None |
| Primary's second log store | 2.5 (1.6-2.7) | 0.2 (0.1-0.2) | 0.2 (0.2-1.8) | None |
| Replica's agent | 7.9 (7.6-8.6) | 2.5 (2.2-3.2) | 5.4 (4.9-7.1) | None |
| Gateway in the primary site | 1.0 (1.0-1.0) | 0.1 (0.0-0.1) | 0.1 (0.1-0.1) | Its own |
| Another gateway | 1.0 (1.0-1.0) | 0.1 (0.1-0.1) | 0.1 (0.1-0.1) | Its own |
| Coordinator member | 1.1 (1.0-1.1) | 0.3 (0.2-0.5) | 0.4 (0.3-0.5) | None |

A replica's agent is the slowest. Its hasher reconnects to its slot, and PostgreSQL decodes the WAL again from the slot's `restart_lsn`,
which the agent [keeps recent](../../docs/change-log.md#capture). The first verdict can be for an older checkpoint: the replica
still has to apply the backlog, so **the match of a new checkpoint took more than 5 s in two of the three runs**.
