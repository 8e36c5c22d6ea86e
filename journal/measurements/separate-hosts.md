# Benchmarks on separate hosts

Three goals were missed on one machine, where six servers share a disk: the drain of large data, a flat `verify`, and the
source's commit latency. We blamed the shared disk without having measured the alternative.

## The runner

| Decision | Options | Choice |
|---|---|---|
| Where the code lives | New steps of `scale`; or the existing benchmarks on a cluster that `scale host` runs | The latter: one flag, and the same load, baselines and checks. |
| The outage | A partition by the operator | No: the benchmark would need a signal from outside. |
| | `pause` | No: v0.1.0 lacks it. |
| | Refusing connections | No: it also disconnects the hasher, and times a reconnection delay. |
| | Locking `lagproof.position` | No: eight batches would write their rows before the clock starts. |
| | Locking the table | Chosen. An applier can still hold a few batches in memory, and its connections stay open. |

Two mistakes of ours: we emptied some hosts while a node of the previous cluster still ran, and `start` then rightly refused, because that node
had passed on an uninstalled topology. And `scale host` exited on a host that `node_hosts` had left without a node.

## The hosts

Virtual machines with AMD EPYC processors and PostgreSQL 15, in three groups of seven that ran each round at once. A disk served 6,000 to 17,000
random reads/s one at a time, and 35,000 to 133,000 with 32 in flight; we set the read-ahead to 128 KiB. Traffic passes through a tunnel that uses the host's cores.
Speeds differ by a factor of two or three between hosts and between minutes. Each list below has the three groups in the same order.

## Drain

Four cores and 2 GiB a host, 24 million rows (6.5 GB a copy), 300,000 changes. Every run passed its checksums.

| Build, in the order of the rounds | Verified changes/s | Subscription | Ratio |
|---|---|---|---|
| a0deb7f | 8,190, 7,960, 8,620 | 8,050, 3,900, 4,310 | 1.0, 2.0, 2.0 |
| v0.1.0 | 4,250, 7,510, 5,020 | 6,540, 2,690, 3,360 | 0.65, 2.8, 1.5 |
| 049e955 | 7,150, 7,130, 6,560 | 7,610, 4,570, 3,490 | 0.94, 1.6, 1.9 |

The slowest of three replicas sets our rate, and one of them the baseline's. In the first group that one was the fastest host: it had applied the
backlog after 19 s, twice as fast as its subscription, and the other two needed 32 and 36 s.

We guessed that the appliers wait for one read each while the disk could serve much more. In that first run a replica's disk had 15 to 20 requests
in flight, and its cores were idle for about 15% of the time; the kernel used about two of the four. A change cost about 2.7 reads and 1.6 writes, against
1.4 and 1.5 in the subscription. We attribute the extra reads to the hasher, which looks up the old digest in an index that is also larger than memory, and
to its walsender, which finds the full-page images already evicted; we did not trace them.

We then drained further backlogs of the same size on the first round's clusters, in mixed order:

| Setting | Runs | Seconds to the match | Mean seconds until a replica had applied it |
|---|---|---|---|
| Defaults: 8 connections, 10,000 changes a batch | 6 | 33-48 | 34.5 |
| 24 connections | 2 | 37-46 | 30.8 |
| 24 connections, 4,000 changes | 3 | 33-47 | 26.0 |
| 100,000 changes, for locality | 6 | 33-49 | 31.6 |
| `wal_compression = lz4` on the replicas | 3 | 39-46 | 34.3 |
| 24 connections, 100,000 changes and lz4 | 3 | 36-42 | 26.5 |

More connections apply 10 to 25% sooner, but the match stays at about 40 s: it follows the slowest replica by up to 9 s, presumably for the hasher. Prefetching would only raise the
concurrency of the same reads, so we did not build it, and changed no default. A gain needs fewer disk operations per change.

## Verify

The source has 8 cores and the other hosts 4, with 4 GiB a core and `shared_buffers` of 4 GB. The load is 10,000 changes/s.

| Rows | Build | Median `verify`, ms | Plain replication, ms | Of the full-scan checksum | Source's median commit, ms |
|---|---|---|---|---|---|
| 50 million, `max_wal_size` 4 GB | a0deb7f | 175, 161, 159 | 113, 88, 99 | 235x, 242x, 204x | 8,200, 19, 15,200 |
| 5 million | a0deb7f | 85, 86, refused (above) | 33, 29 | 44x, 50x | 6, 6 |
| 50 million | a0deb7f | 98, 128, 145 | 32, 41, 53 | 191x, 298x, 300x | 4, 9, 13 |
| 50 million | v0.1.0 | 132, 141, 120 | 30, 40, 32 | 143x, 292x, 349x | 5, 11, 9 |
| 5 million | 049e955 | 89, 92, 92 | 38, 35, 33 | 56x, 49x, 46x | 6, 9, 7 |
| 5 million | v0.1.0 | 87, 91, 76 | 32, 32, 23 | 53x, 50x, 60x | 7, 9, 6 |

In the first row two sources could not sustain the load: nearly every change logs a full page, and the commits waited for the standby to receive 60 MB/s.
All later rows have `wal_compression = lz4` and `max_wal_size` 12 GB. Ten times the rows then cost 1.1 to 1.6 times the duration, against 3.2 on one machine.
The two builds do not differ at this load.

## Source latency

The same hosts as for `Verify`. Commit p99 in ms at 70% of the capacity measured at the start of the run, which gave 1,300 to 5,400 commits/s.

| Round | Alone, before and after | Streaming | Copy | Scrub | Drain | Built-in streaming | Built-in copy |
|---|---|---|---|---|---|---|---|
| a0deb7f, phases of 8 s | 62 and 113 | 31 | 136 | 54 | 18 | 21 | 19 |
| | 16 and 97 | 14 | 61 | 12 | 9 | 8 | 9 |
| | 102 and 133 | 124 | 1,803 | 43 | 54 | 51 | 13 |
| v0.1.0 | 93 and 123 | 98 | 2,458 | no such command | 148 | 97 | 82 |
| | 74 and 95 | 52 | 178 | no such command | 16 | 22 | 43 |
| | 83 and 395 | 91 | 527 | no such command | 32 | 144 | 86 |
| a0deb7f, `wal_init_zero = off` | 311 and 179 | 654 | 2,214 | 617 | 393 | 18 | 8 |
| | 19 and 87 | 24 | 38 | 1,208 | 303 | 26 | 15 |
| | 20 and 70 | 58 | 28 | 64 | 24 | 82 | 36 |
| 049e955 | 93 and 88 | 88 | 87 | 221 | 44 | 81 | 72 |
| | 35 and 59 | 72 | 57 | 91 | 27 | 144 | 148 |
| | 67 and 2,319 | 6,032 | 14,383 | 9,360 | 722 | 3,147 | 1,649 |
| 049e955, the source's nodes on other hosts | 139 and 16,909 | 13,638 | 671 | 17,717 | 1,478 | 18,037 | 7,770 |
| | 51 and 39 | 64 | 65 | 76 | 42 | 17 | 33 |
| | 77 and 24 | 65 | 185 | 17 | 86 | 16 | 25 |

**These hosts cannot resolve 10%.** The source alone differs by more than that between the start and the end of nearly every run. Commits mostly wait for the
standby, and steal time reached 2.4 of a source's 8 cores. In the two runs that end at several seconds, that began after the capacity was measured, and the
overload outlasted `uninstall`. We suspected the creation of WAL segments behind the stalls of about 100 ms; `wal_init_zero = off` neither confirmed nor refuted that.

| What the runs do show | Evidence |
|---|---|
| The paced copy disturbs more than the built-in one. | Its p99 was higher in 8 of the 10 runs of ours without that overload, at 2 to 6 times the duration. It also includes `start`, streaming and the first scrub. |
| Moving the agent and log stores off the source did not meet the goal either. | The last round. They use about half a core at these rates. |

The goal remains unmet. Deciding it needs hosts with dedicated cores.
