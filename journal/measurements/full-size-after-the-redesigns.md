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

## Two single shards

The question: how much of the copy's time is pacing? Two independent migrations of one such shard ran at 916b4b61, after the first fixes, for 20 core-hours. Their
machines differed, so the answer is rough.

| | Rows loaded | Cutover permitted | The application's median, before and during |
|---|---|---|---|
| Default pacing | 212 to 290 s | 365 s | 6 and 12 ms |
| `pacing.min_rate: 2GiB` | 190 s | 260 s | 17 and 17 ms |

I expected pacing to explain the difference. But the paced source's rate stayed above 300 MiB/s after its first 12 s, and its last replica was late because
[the targets replayed DDL at different times](../decisions/copy-on-saturated-hosts.md). Both sources were about 70% busy, and the agent took two cores.

Two dropped slots cost 2.5 and 7.2 s. **A failover took 169 s:** the promoted standby had two cores, one connection timed out, and the [fill](../decisions/gap-fill.md) gave way to a resync.
The acknowledged transactions were in all copies of both migrations. The checksums agreed for the first, and did not finish on that standby within my timeout.

## Four shards

The question: did the fixes gain, on enough hosts to include a slow one? A quarter of the full size ran at bca09fac, with links of 2.5 Gbit/s and 5,000 sequences,
for 77 core-hours. These machines had an older processor. One source had 24 to 35% steal time.

| Measure | Result | Limit or goal |
|---|---|---|
| Rows loaded: half, last | 290 s, 580 s | 84 s |
| **First match of each shard** | **352, 357, 468 and 658 s; cutover permitted after 678 s** | About 90 s |
| A backlog of 2.3 million changes a shard | 49, 56, 69 and 72 s | About 15 s |
| From the command to the commit, after a dry run and beside transactions of 3 to 10 s | 10 s for the cutover and for the rollback | 30 s |
| The gateways' hold | 0.35 and 0.45 s | 0.5 s |
| The longest transaction around them, with queueing | 1.3 and 1.7 s; no error | 0.5 s |
| All four slots dropped: next match, pause of regional reads | 2.0 s in the median and 4.9 s at most; 5.0 s | 10 s; 5 s |
| The same beside the long transactions | 13.1 s; 13.3 s | 10 s; 5 s |
| A failover on PostgreSQL 15 to a standby of eight cores | 6.6 s; 7.1 s | 10 s; 5 s |

**The three pauses of regional reads are void.** The runner's reader [never logged in](scale-test.md#rehearsal-with-a-network-namespace-for-each-host), so each is only its step's duration.

The application kept its rate throughout. No slot was lost in the copy. All 24.9 million acknowledged transactions were in all copies, and the checksums of 110 million rows agreed.

**The first cutover could not start.** A dry run had left its connections on the targets, the link broke, and the gateways closed them unnoticed. Those 300 to 430 backends
on each target left no room for the next preparation. I terminated them by hand. The gateway now has the server probe its connections; that fix has run only in a test of the setting.

## What stands in the way

1. **The source's processors.** With the application, its capture and the copy, a source was 69 to 78% busy, or 90% with its steal time. The agent compresses (28% of its time), hashes
   (22%) and indexes (15 to 20%) every row there before it can send the next chunk, and 2 to 10 of its goroutines waited for the digest index. 63c854af hashed the source beside the copy and
   loaded half of the replicas in 227 s. So one read saves the source's disk, but puts the hashing on the copy's critical path. Not tried: sending a chunk before it is indexed, a cheaper
   compression while the link has room, and reading from the standby while the primary is saturated.
2. **The replicas' tail** of 60 to 100 s: index builds and the read-back keep four cores 80 to 90% busy.
3. **A backlog** drains at 3 to 5 times the limit. [The WAL that it writes](../decisions/replica-wal-volume.md) was the largest cost found.
4. **After the hold,** opening the fence took up to 0.35 s, and the queued transactions then compete for cold pages across a link.

## One machine

Three alternating runs of 63c854af and 397b953a on 32 otherwise idle cores. The three scripts ran at once, on 16, 8 and 8 of them.

| Script | 63c854af | 397b953a |
|---|---|---|
| `time_to_permitted_cutover.sh` | A timeout, 24.0 and 27.7 s | 30.5, 26.3 and 26.3 s: no gain |
| `failover_under_load.sh` with 2 million rows: next match after the primary's failover | 6.3, 4.7 and 5.8 s | 0.2 s each time |
| The same after a replica's | 3.2, 2.6 and 4.2 s | 0.1 s each time |
| The same after the loss of the agent's disk | 4.8, 3.3 and 3.6 s | 4.5, 3.9 and 4.2 s |
| `cutover_with_many_sessions.sh`: longest transaction | 2.2, 3.3 and 2.3 s | 2.2, 1.3 and 2.4 s |
