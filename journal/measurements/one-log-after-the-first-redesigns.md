# The one-log test after the first redesigns

The questions, which one machine cannot answer because its servers share processors, memory and disk:

1. Does the application keep its whole load during the copy, and after a cutover that puts the primary 30 ms away?
2. Where does the new copy's time go when the data is twice the memory?
3. What limits the drain of a backlog there?

One run of `test/scale/one_log.yaml` at 160bd855, on seven virtual machines (AMD EPYC, PostgreSQL 15, data checksums) whose traffic
passes through tunnels that use their cores. The source had 12.7 GB and 10 GiB of memory, and each replica 7 GiB; sites were 30 to
80 ms apart. 800 sessions sent 7,500 changes/s and as many reads, open-loop, and a partition was attached every 30 s. **That load
alone used 73% of the source's eight cores.** The workload differs from that of the table for 63c854af, which was not run on it, so
neither a gain nor a loss follows from the two.

## Where the time goes

Times are from `start`. The marks are the three replicas, from a status every 5 s.

| Phase | Limit | First | Second | Last | What it did or waited for | Why the last was last |
|---|---|---|---|---|---|---|
| Load rows | About 125 s | 318 s | 328 s | 344 s | 0.4 loading backends were active at a replica, as a mean over the whole step. The source was 86% busy, and `status` named its processors. | The relay, whose host had 10% steal time |
| Build indexes | Can overlap | 371 s | 429 s | 461 s | Half of the builds' time was disk reads and WAL flushes. They ended 50 to 120 s after the load. | The same host |
| Hash the source | Can overlap | | | 684 s | 20% was done when the load ended. The hasher was busy or waiting for the index's mutex 97% of the time, and about 100 chunks waited for it to reach their markers. | There is one. |
| **First permitted cutover** | **About 125 s** | | | **686 s, 5.5 times the limit** | | The source's hashing |
| The cutover's pause | 0.24 s | | | 0.41 s | After 8.7 s of preparation. The rollback paused as long. | |

The limit is the 7.7 GB that one replica received, at the 62 MB/s that `check` measured on the link to the relay under this load.
`check` predicted 951 s.

| Hosts during the copy | Computing | On disk | Steal | Sent MB/s | Read MB/s | Written MB/s |
|---|---|---|---|---|---|---|
| Source | 86% | 2% | 1% | 38 | 76 | 61 |
| Target and relay | 33% | 9% | 10% | 71 | 112 | 142 |
| Other replicas | 22-26% | 9-10% | 0-3% | 0 | 83-92 | 131-142 |

## The application

| While | Changes/s, of 7,500 | Median | Slowest 1% |
|---|---|---|---|
| Before `start` | 7,512 | 14 ms | 0.2 s |
| The copy | 7,514 | **54 ms** | **5.8 s** |
| Streaming | 7,515 | 8 ms | 0.05 s |
| The cutover and the next 20 s | 6,632, without an error | 28 ms | 2.5 s |
| Primary 30 ms away, with 10 GiB, at 78ed3ae9; two periods of 30 s | 7,514 and 7,515 | 54 and 393 ms | 0.7 and 2.2 s |
| The rollback, and the next 30 s | 7,716 and 7,514, without an error | 48 and 9 ms | 0.9 and 0.2 s |

The rate held during the copy, but not the latency, so pacing does not yet keep its bound on a source that is this busy. After the
cutover the primary's host was 81% busy, and was also scrubbing after its restart.

**The first plan was wrong.** With 7 GiB, the target's 800 new sessions exhausted the memory about 25 s after the cutover. The kernel
killed the runner that held the rest of it, and with it the new primary and its agent (0.6 GB). No precondition looks at a target's
memory. After the restart, all 3,103,860 acknowledged inserts were in all four copies, and independent checksums of 24.4 million rows
were equal. No such check followed the second load and the rollback, whose verdicts matched.

## What failed

I took the hasher's saturation for serial disk reads: a batch of under 1,024 changes had one reader. 78ed3ae9 has up to 128.

| Measurement | One reader for 1,024 lookups | Several |
|---|---|---|
| A temporary sleep of 0.45 ms in each read, three busy cores, two runs, with a reader for 32 misses and up to 256 | 25,000 and 32,000 changes/s | 40,000 and 43,000 |
| The source's first scrub under the same load, without the copy | 39% in 169 s (from 20% on) | 53% in 317 s (from 0%) |
| The hasher's busy share meanwhile | 97% | 98% |

So **it gained nothing here**, whatever its commit message says. Without a scrub the same feed is 24 to 44% busy. The likely cause is the
scrub's merges, which look up every row while they hold the index's mutex, so that the feed reaches their markers late. The accounting
counts the wait for that mutex as computing, and `status` then blames the processors. The sleep also shows that threads are no way to
many reads in flight: Go hands a blocked thread's processor on too slowly.

## What stands in the way, in order

1. The source's first scrub. Hash the rows that the copy reads anyway, and take lookups out of the mutex: partition the index by key,
   skip the lookup for a table that is being built, and start reads with `RWF_NOWAIT` or `POSIX_FADV_WILLNEED`.
2. The source's processors during the load. Its standby was rarely read, because its replay was over 100 ms behind.
3. The application's latency during the copy.
4. Index builds that end after the load, and a second, unpaced scrub pass on each replica directly after its first.

Question 3 was not run. The run also showed that replicas repeated the copy's `VACUUM` after a cutover, which is fixed.
