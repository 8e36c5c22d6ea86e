# What a permitted cutover waits for

## Problem

After two redesigns, `time_to_permitted_cutover.sh` took 26 to 31 s, against 24 to 28 s at 63c854af and a goal of 15.4 s. On a busy source, compression,
hashing and the digest index were all on the copy's critical path. **Neither is solved.** One change gained on contended processors, and none on idle ones.

The figures are from that script's tables, links and load, with all four sites on one machine and their data on tmpfs. Twice a second, a sampler recorded the stage metrics,
the active statements, each process's processor time, and the time for which the agents' threads were runnable but not running. A temporary build logged pacing's observations and slow calls.

## Timeline

One run on 24 cores, 24.4 s. The run of 63c854af that followed took 45.6 s, because pacing held it near 14 MB/s for 18 s.

| Seconds | Work | Waits for | Busy cores |
|---|---|---|---|
| 0 to 1.4 | `start` | The checks and the installation | 3 to 5, most of them the application's |
| To 2.7 | The schema and the first barrier | `pg_dump`, the restore and round trips | 6 |
| To 10.8 | The narrow table loads | Pacing: 17 to 27 reads wait at rates of 34, 135, 55, 131 and 381 MB/s | 8 to 20 |
| To 12.3 | It settles, and the hasher's slot is created | Barriers, missing keys and the slot | 19 |
| To 13.0 | Its freeze | `VACUUM` | 21 |
| To 20.9 | Two builds, the documents and the read-back, at the same time | Processors | 20 to 23 |
| To 21.4 | The first match | A checkpoint | 10 |
| To 24.4 | The dry run | Round trips | 6 |

The link is never the limit. The run used 361 s of processor time: about 60 s for each replica's server, 20 s for each agent, and about 5 cores throughout for the application
and its replication. No poll or fixed interval was found to cost over half a second.

The dry run takes 3 s, where 63c854af needed 0.8 s. A trace of a small cluster gave 1.0 s for the preconditions, 1.4 s for the gateway's connections to the target, 1.0 s for the
second assessment and 0.2 s for the trial checkpoints.

**Pacing decides the spread.** The replicas share the source's processors here, so their work slows the application. From one cycle to the next, the logarithm of the measured
slowdown swung between -3.4 and 2.9, against a tolerance of 0.2. A few high observations at the start keep the rate near its minimum for 10 s and more.

## Options

Seconds to a permitted cutover, in three alternating runs. Each row includes those above it. The 12 to 14 cores had 14,000 documents and 1.5 million rows.

| Option | 32 cores | 12 to 14 cores | Verdict |
|---|---|---|---|
| No change but the conversion below | 29.6, 20.1, 18.5 | 21.9, 26.3, 41.9 | |
| Each node in its own session | 24.6, 24.5, 19.4 | 16.4, 17.5, 21.1 | Kept |
| Spread the reads that a pause has delayed (d6ac5b06) | 19.0, 21.5, 22.7 | 19.5, 29.6, 20.3 | Removed: no gain |
| One goroutine for a merge's lookups, and the server's 64 MB for a replica's reorder buffer | 19.6, 21.9, 23.9 | Not run | Not committed: no gain. Each was one constant. |

With `kernel.sched_autogroup_enabled`, Linux shares the processors between sessions, and each PostgreSQL backend starts its own. All nodes of a local cluster or of `node --all` had
one session, and so together the weight of one backend. A replica's agent ran for 0.5 s of a second in which its threads waited for 16 s. The gain has a price on shared
processors: the application's mean latency in the median second was 7.9, 8.8 and 25.0 ms instead of 7.4, 2.7 and 2.1, because the copy ran faster. The third row also has the
sessions, so the range with them is 16.4 to 29.6 s. An agent on a host of its own gains nothing.

The larger reorder buffer lowered a replica's walsenders from 3.3 to 4.5 s of processor time to 2.3 to 2.9 s. With 256 kB the server spills the loaded TOAST values to disk. That is
3% of the replica's server, and it needs a new connection after the load, because [the small buffer](../measurements/slot-reading.md) is faster for a backlog.

## Processor time for each byte

Nanoseconds in a microbenchmark, and the compressed size.

| Step | Incompressible documents | Narrow rows with 128 hexadecimal digits |
|---|---|---|
| zstd | 0.23 | 4.4; 36% |
| S2 | 0.05 | 0.84; 68% |
| Decompression: zstd, S2 | 0.57, 0.52 | 0.97, 0.15 |
| `bytea` to text | 0.65 before; 0.41 with a table of 256 entries (kept); 0.32 with 65,536 entries | |
| SHA-256 of that text | 1.45 | |

9a401eca used S2 for a lane while the donor's work limited it and the link had room. The test had the source on two cores, 2 million such rows and 10,000 documents:

| | Seconds to a permitted cutover | The source's agent, processor seconds | MB sent |
|---|---|---|---|
| zstd | 23.7, 20.9, 26.0 | 15.7, 13.4, 15.6 | 353 |
| S2 | 18.8, 25.6, 24.0 | 12.0, 15.8, 14.0 | 385 to 414 |

By the bytes, a fifth to two fifths of the narrow rows used S2. It was removed, because it sent more and gained less than the noise.

## What stands in the way

1. About 7 s do not depend on the link or the processors: the start, the settling and the dry run. With the link's 7.7 s they are the whole goal.
2. A narrow table's builds and read-back begin only after its last row, and take 5 to 8 s. With the source on two cores both tables ended together, so nothing overlapped them.
   Loading narrow rows strictly first is still untried.
3. Pacing's noise, where the targets share the source's processors. A wider tolerance would weaken its promise.
4. The profiles are flat. The source's agent spends 23% on conversion and hashing, 21% on compression, 12% in system calls and about 15% in the digest index. Reading `bytea` back in
   binary would save a replica about 3% by estimate, but both sides would then rely on the same conversion.

## Wrong guesses

- Compression of incompressible documents was the suspect. zstd already skips them at 4 GB/s; its time goes into the narrow rows.
- "Send a chunk before it is indexed" was listed as untried. The merge already runs after the response; a read waits only for the index's mutex and for memory.
- Without pacing's limit the copy should have been faster. On 14 cores it took 45.9 s instead of 34.8, in one run each, with a starved agent.
- The merges looked serial, at 5 µs a row. Their work under the mutex is under 1 µs; its holder was waiting for a processor.
- The burst after each pause looked like the cause of the measured slowdowns. Spreading it left them as large.
