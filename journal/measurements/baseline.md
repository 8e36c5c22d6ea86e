# Baseline: v0.1.0

`v0.1.0` is commit e960b3b, the first whose acceptance tests and `make demo` passed. The demo took 73 s on a busy machine.
Its design journal was written afterwards.

## Measurements

It has no benchmarks of its own, so the later `test/bench` ran against its binary (`LAGPROOF_BINARY`). Each pair below
ran back to back on an otherwise idle 32-vCPU machine, once: a run takes up to four minutes, and there was no time for
the three alternating runs that a claimed gain needs.

| Benchmark | v0.1.0 | Later commit | Baseline in the two runs |
|---|---|---|---|
| `Drain/uniform`, verified changes/s | 142,816 | 189,843 (f6b184d) | 61,277; 59,424 |
| `FirstMatch/narrow` | 46.5 s | 31.4 s (f6b184d) | built-in 58.4 s; 58.0 s. pgcopydb 25.8 s; 26.4 s |
| `Sustained`, 32 clients: changes/s, largest lag | 69,195, 0.18 s | 80,697, 0.15 s (f6b184d) | |
| `Cutover`: median and worst stall of six | 562 ms, 991 ms | 128 ms, 312 ms (e62d3e8) | |

## What did not go as planned

- Two further runs of `Drain/uniform`, at dc1b3ec, gave 146,230 and 136,600, with baselines of 51,397 and 53,824. Their
  vCPUs waited 78 and 101 s for the host, against 8 s in the first. Contention is the likely cause, but a regression
  between the two commits is not ruled out, and **the gain over v0.1.0 is inside this spread**.
- `Sustained` was assumed to be limited by its 32 clients. 128 clients reached only 96,927 changes/s, so the source
  cannot commit 120,000 on a machine that it shares with five other servers.
- `Verify/50M` was stopped after six minutes, in an unknown phase.

## Alternating runs

`Drain/decoding` (at d2eb92b), and `Sustained/rows=50` and the drain variants (at 694f5e5), later alternated with v0.1.0; the results are in
`docs/benchmarks.md`. Each series had a time limit, which left v0.1.0 with two runs of `decoding`, and the later build with two of `skewed`,
`indexes` and `wide`. In the second series the vCPUs waited 12 to 290 s a round for the host, and the subscription's rate varied by up to 70%.

- The ranges are apart for `decoding`, `single` and `skewed`, and for the lag of `Sustained`. They overlap for `indexes` and `wide`.
- Single runs had given 132,000 changes/s for `decoding`, and 162,000, 255,000, 101,000 and 4,100 for the four variants, with one walsender for each replica.
- `Sustained` had met its rate in its one run, with 130,000 changes/s. One of the three new runs reached only 109,000, with the source's commits queueing.

## Completing the table

Every remaining row then ran three times with both builds. The figures are in `docs/benchmarks.md`.

| Benchmark | Commit | Notes |
|---|---|---|
| `FirstMatch` | 786e538 | An earlier series had given `narrow` 1.9x (1.45-2.3) and `wide` 2.2x (2.1-2.4) with the same copy code; this one gave 2.0x and 1.9x. Both goals lie inside the spread. The ranges of the two builds overlap, though v0.1.0 wrote 28 and 33 GB against 19 and 28. |
| `SourceLatency` | e795686 | See [pacing.md](../decisions/pacing.md#three-runs). |
| `Drain/large` | 233011c | That commit had 12 connections and the bulk WAL settings, both since removed. The rate equals that of the series without them. |
| `Drain/uniform`, `decoding`, the variants, `CappedLink` | c8e2fb3 | `uniform` had been 3.5x (2.9-3.6). Its code path did not change, so 3.9x reflects the host, not a gain. In v0.1.0's first two runs the vCPUs waited 326 and 154 s for the host; its quiet run gave 163,000. |
| `Memory` | c8e2fb3 | The machines had 24 GB of disk, hence btrfs with zstd over that disk and 16 GB of memory. 786e538 had peaked at 672-676 MiB. An earlier single run of `backlog` on 12 busy cores had reached 792 MiB. v0.1.0 failed to start three times because it chose ports in the ephemeral range. |
| `Verify` | a0deb7f, 049e955 | See [separate-hosts.md](separate-hosts.md). |

In `Memory/backlog` on 8 cores the hashers were at about 40 of 72 million changes when the appliers finished: eight backends get more CPU time than one walsender.
