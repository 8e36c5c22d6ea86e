# Running every benchmark in one command

## Problem

Each row of `docs/benchmarks.md` came from its own series, on several machines and commits. Plain `make bench` had never run to its end,
and most rows predated the fence's shortcut and the gateway's event loops.

## Result

One run at f80b8c9, at full size, on a 32-vCPU machine that did nothing else. Every benchmark passed its checks. It took 69 minutes and at
least 63 GB of disk; we had estimated 45 minutes and 60 GB. A single run proves no gain or loss, so the documented ranges stay.

| Benchmark | Result | Baseline | Ratio | Documented ratio or result |
|---|---|---|---|---|
| `Drain/uniform`, changes/s | 190,000 | 51,100 | 3.7 | 3.9 (3.7-4.1) |
| `Drain/decoding` | 174,000 | 50,800 | 3.4 | 2.5 (2.4-2.5) |
| `Drain/single` | 186,000 | 34,100 | 5.5 | 4.1 (4.0-5.2), at a quarter of the size |
| `Drain/skewed`, 0.42 rows written per change | 286,000 | 64,000 | 4.5 | 4.4 (4.2-4.6), likewise |
| `Drain/indexes` | 91,300 | 27,300 | 3.3 | 3.2 (3.2-3.3), likewise |
| `Drain/wide` | 3,700 | 1,280 | 2.9 | 2.8 (2.7-3.1), likewise |
| `Drain/large` | 3,940 | 4,660 | 0.85 | 0.63 (0.52-0.64) |
| `FirstMatch/narrow` | 45 s | 82 s; pgcopydb 39 s | 1.8 | 2.0 (1.6-2.6) |
| `FirstMatch/wide` | 33 s | 80 s; pgcopydb 31 s | 2.4 | 1.9 (1.9-2.3) |
| `FirstMatch/tiny` | 1.8 s | 0.15 s; pgcopydb 1.1 s | | 1.4 s |
| `CappedLink` | 94%; 0.45 bytes per byte | | | The same |
| `Sustained/rows=50`, changes/s and largest lag | 129,000; 0.35 s | | | 127,000; 0.32 s |
| `Sustained/rows=10` | 119,000; 0.28 s | | | 97,000; 0.34 s |
| `Verify/5M`, under load | 87 ms | 4.6 s | 53 | 78 ms |
| `Verify/50M`, with a median commit latency of 555 ms | 147 ms | 41 s | 281 | 250-307 ms |
| `Cutover/local`, median and longest stall | 51, 62 ms | 41 ms | | 56 ms (45-75) |
| `Cutover/tables` | 75, 111 ms | 36 ms | | |
| `Cutover/remote` | 214, 249 ms | 87 ms | | |
| `Memory/backlog` | 665 MiB; 235,000 changes/s | | | 677 MiB, on 8 cores |
| `Memory/transaction` | 665 MiB; 118 s | | | 672 MiB, on 8 cores |
| `SourceLatency/separate`, p99 of copy, drain and scrub | 35, 36, 35 ms | Alone 24-28 ms; built-in sync 39 ms | | 37, 20, 16 ms against 14 |
| `SourceLatency/shared` | 1,681, 163, 1,617 ms | Alone 25-30 ms | | None until this run |

`Drain/uniform` and `FirstMatch/narrow` were slower than their documented ranges, by 25% and 74% against the medians. Their baselines were
20% and 39% slower too, which points to the host. A regression of `narrow` is not ruled out, although its ratio is within the range.

## Nodes on the source's machine

`SourceLatency/shared` had no figure with pacing. Three more runs, at `BENCH_SCALE=0.4`, are in `docs/benchmarks.md`.

We guessed that the nodes had used up the source's processors. The first of those runs, sampled every 4 s, does not show that: the source's 8 cores
were about 58% idle or waiting for I/O under load, against about 73% without lagproof, and all nodes of the cluster together used at most 0.84 cores. The disk took 2,000 to
4,100 flushes a second, and 3,900 to 4,800 without lagproof. The source's 32 client connections cannot keep up once a commit takes 3.6 ms, so a small delay in each commit
becomes a long queue. Whether the delay comes from the log stores' flushes or from scheduling was not separated, and no change was tried.

The complete tables of 084bbd8 and v0.1.0 are in `docs/benchmarks.md` of commit 084bbd8.
