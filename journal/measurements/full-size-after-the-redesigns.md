# The full-size test after the redesigns

The questions, which need 16 shards on separate hosts that share the links:

1. How far from the limit is the first permitted cutover, and do the shards finish together?
2. Does the application keep its 60,000 transactions/s before, during and after a cutover?
3. How fast does the backlog of a break drain?
4. How long do a cutover and a rollback wait and pause, with 9,000 sessions, 5,000 sequences and long transactions?

One run of `test/scale/full_size.yaml` at f5be46fd, on 107 machines with 456 cores; it used 282 core-hours. The hosts and the load are those of
[63c854af's run](where-the-time-goes-63c854af.md), except that each shard also attaches a partition every 30 s and advances 313 sequences, the target has
10 GiB, and each of the six links has 10 Gbit/s. Other tenants took 13% of the sources' processors on average, and 33 to 50% on three of them. No run of 63c854af
alternated with it.

**The copy and the drain were slower than at 63c854af.** The application was served better.

| Phase | Limit | Half | 90% | Last | At 63c854af | Computing | On disk | Steal | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Load rows (48 replicas) | 84 s | 463 s | 552 s | 668 s | 227, 419, 434 s | 46% | 3% | 9% | A source with 40% steal time; a replica whose disk fell to 1 MB/s at times |
| Build indexes and catch up | Can overlap | 466 s | 617 s | 840 s | 269, 461, 483 s | 43% | 3% | 9% | That replica |
| **First match (16 shards)** | **About 90 s** | 499 s | 698 s | **None after 862 s** | 382, 553, 588 s | | | | That replica lost its hasher's slot and began to read every row again. I ended the step. |
| Verify a backlog of 36 million changes | About 15 s | 97 s | Over 208 s | | 67, 108, 153 s | 33-44% | 3-6% | 11-15% | 13 shards took 50 to 115 s and one 204 s. One ended at about 275 s, and the slow replica not at all. |
| Wait for the cutover | 0 | | | 31 s | 153 s | | | | Two preparations of 10 s, because DDL on one shard aborted the first attempt |
| The cutover's pause | 0.24 s | | | 1.3 s | 0.99 s | | | | Each step waits for its slowest shard: close 96 ms in the median and 329 at most, match 82 and 775, open 349 and 676. |

The limits are those of the earlier run. I removed the slow replica's region before the cutover. All acknowledged transactions were in the other three
regions, and the independent checksums of 47 of those 48 copies agreed; my timeout ended the last. Both steps are recorded as failed, because they also tried
to reach the removed region.

| The application | Changes/s, of 120,000 | Median | Slowest 1% | At 63c854af |
|---|---|---|---|---|
| Before `start` | 119,900 | 14 ms | 4.4 s | 25 ms, 2.5 s |
| During the copy | 118,700 | 24 ms | 137 s | 44 ms, 18.9 s |
| The source site is cut off | 120,900 | 19 ms | 151 s | 24 ms, 0.2 s |
| After the cutover, 30 ms from the primary | 119,900 | 56 ms | 4.8 s | 168 ms; only 82% were served |

No client saw an error. The slowest 1% are one source with 40 to 50% steal time, which fell three minutes behind during the copy and was still two behind five minutes later.

## What the copy waited for

Mean goroutines of the 16 sources' transfer: 48 waited for pacing, 26 for the database, although only 6 backends were active, and 8 computed.

- **Pacing took noise for a queue.** A replay of its detector on the recorded statements spends 22% of the time at the minimum rate, also on sources whose
  clients never waited a second. [The fix](../decisions/pacing-and-queues.md) halves that.
- **Sources with steal time sent 9 to 14 MB/s** while pacing permitted 60 and no host was half busy. A scan was repeated whenever the hasher's feed had passed its
  snapshot, which is the inferred cause, and one slow shard lowered the others' share of a link that was idle.
- **An index build blocked the applier inside a transaction** for over 20 s, which held the hasher's slot while the load and the builds wrote WAL. At least ten replicas
  warned of their 5 GB limit, and one reached it.
- A narrow row costs the source's agent 6 to 10 µs, and all of that is paced.

The next question needs only two such shards: how much of the copy's time is pacing?
After the fixes, four shards must show whether the copy, the drain, the cutover and a failover gained, on enough hosts to include a slow one.
