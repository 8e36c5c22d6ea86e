# The one-log test with hashing beside the load

The questions, which need separate hosts with less memory than data:

1. How far from the link's limit is the first permitted cutover, now that every copy is hashed beside the load?
2. Does the application keep its latency during the copy?
3. How fast does a backlog drain, and how long do a lost slot and a failover stop verdicts and regional reads?
4. Do batches, long transactions and index builds delay the replicas?

Two runs of `test/scale/one_log.yaml`, on the hosts and load of the [first test](one-log-after-the-first-redesigns.md). The machines were new
each time, and other tenants took up to 38% of the source's processors and 49% of a replica's. So the runs do not compare cleanly.

| Run | Commit | The source's agent | First permitted cutover |
|---|---|---|---|
| The first test | 160bd855 | On the primary's host | 686 s |
| 1 | 7afa18f6 | On the primary's host | **915 s** |
| 2 | 332e1977 | On the standby's host, which had eight processors instead of four | 291 s |

## Run 1: what went wrong

- The source's agent got 0.6 cores beside 800 backends, and needs 6 to 10 µs for a narrow row. That table took 390 s at 13 MB/s.
- The source and one region matched about 25 s after their last row; that had taken 340 s. The two other regions then crawled,
  because [catch-up reads shrank every window](../decisions/relay-on-every-target.md). That was fixed before run 2.
- The application fell 40 s behind. That began when the source's steal time rose to 20 to 38%. [Pacing](../decisions/pacing-and-queues.md)
  dropped to its minimum once, but in the end took the queue for the application's own and allowed 165 MiB/s.

## Run 2: where the time goes

Each replica received 8 to 9 GB. The best ten seconds of a link carried about 125 MB/s, which gives **a limit of about 65 s**. The first
test counted 125 s, from the 62 MB/s that `check` measured under this load. Times are from `start`, from a status every 10 s.

| Phase | Limit | First | Second | Last | What it did or waited for | Why the last was last |
|---|---|---|---|---|---|---|
| Load rows | 65 s | 134 s | 155 s | 186 s | A replica had 4 to 5 loading backends: 1.1 computing, 1.2 waiting to extend a relation and 0.5 for the WAL. The source was 80% busy. | 25% steal time |
| Hash the source | Can overlap | | | About 135 s | It ended with the first region's load. | There is one. |
| Build indexes and hash the replicas | Can overlap | 237 s | 283 s | 287 s | One build ran at a time on average, half of it reading or flushing. | 23 and 34% steal time, and the faults below |
| **First permitted cutover** | **65 s** | | | **291 s, 4.5 times the limit** | 2.3 times the first test's limit | The phase after the load |
| The cutover's pause | 0.24 s | | | 0.58 s | After 9 s of preparation. The rollback's took 1.07 s, of which 0.6 s opened the fence on a host with 22% steal time. | |

| Hosts during the first 130 s | Computing | On disk | Steal | Sent MB/s | Read MB/s | Written MB/s |
|---|---|---|---|---|---|---|
| Source | 80% | 1% | 3% | 101 | 115 | 59 |
| Its standby and agent | 36% | 1% | 10% | 71 | 6 | 67 |
| Replicas | 40-55% | 1-5% | 8-25% | 8-170 | 47-139 | 241-383 |

**Two replicas lost their hashers' slots during the copy,** at a `max_slot_wal_keep_size` of 5 GB, and rebuilt their digest indexes.
`status` showed the hasher's livelock that 96a997c6 fixed afterwards, and on one an open transaction of the applier. It is not known
whether a slot survives now. **The target's scrub also reported one damaged document** 35 s after the rollback and 5 s after the slot was
dropped, although nothing was planted. The pass that read only keys, which eb22dcd0 fixed afterwards, caused such reports. I did not confirm that it caused this one.

The application kept 7,410 of its 7,500 changes/s during the copy. Its median was 0.28 s and its slowest 1% 6.4 s, but before `start` they
were 0.67 and 1.6 s, with 12% steal time. The worst stall came after the load, with pacing at its minimum and 28% steal time. So question 2 has no answer.

## Recovery and jobs

| Event | Load | Result | Goal |
|---|---|---|---|
| A break of 3 minutes (run 1) | 5,000 changes/s and all four jobs | 2.9 million changes were verified in about 70 s, with 49% steal time on the slowest replica. **The step failed,** because replicas showed the state `rebuilding`. No index was rebuilt; new partitions are the likely cause. | |
| Batches of a million rows (run 1) | The same | In three of them the verdicts fell at most 6 s behind, as sampled every 5 s. During the drain it was 16 s. | |
| Index builds (run 1) | The same | Verdicts stayed within 1 s. | Seconds |
| A dropped slot, with a batch in the gap (run 1) | The same | No match after 100 s; [the steps](../decisions/one-rule-for-a-gap.md) | **Missed:** 10 s |
| A dropped slot (run 2) | 7,500 changes/s | The match came after 34 s, and regional reads paused as long. | **Missed:** 10 and 5 s |
| A failover on PostgreSQL 15, without slots on the standby (run 2) | The same | 42 s for both, from the promotion | **Missed:** 10 and 5 s |
| A rollback after a cutover (run 2) | The same | It waited 2 minutes for the index checks of the former primary. | |

After run 2, all 4,583,454 acknowledged inserts were in all four copies, and independent checksums of 25.9 million rows were equal. Run 1 had
only the first check, after its copy.

## What stands in the way, in order

1. The 100 s after the load: index builds, the log's backlog and the replicas' lost slots. Repeat the run with the two later fixes first.
2. A gap stops regional reads for its whole repair.
3. An agent on a saturated primary's host gets too little processor time. The plan now runs it on the standby's host.
4. These hosts' steal time hides the application's latency. The plan's load needs 73% of a quiet source, which leaves no margin.
