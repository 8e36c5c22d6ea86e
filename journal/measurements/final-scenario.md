# The whole scenario on the final build

One run of `test/scale/scenario.yaml` with the product code of c01b1e0d, on 150 machines with 660 cores. It used about 480 core-hours.
[The benchmark page](../../docs/benchmarks.md#scale) has each step's result. **It did not pass:** step `copy` failed, and the later steps needed a lower load.

## Where the time goes

The full-size test has other data and 16 shards, so its column is context and no comparison. The scenario last ran at 63e7369, whose median shard matched
after 136 s and whose last after 244 s. **This copy was slower,** on other machines.

| Phase | Limit | Half | 90% | Last | Computing | On disk | Steal | Why the last was last | [Full-size test at 63c854af](where-the-time-goes-63c854af.md) |
|---|---|---|---|---|---|---|---|---|---|
| Load rows | 121 s | 190 s | 278 s | 342 s | 52% | 1% | 12% | Its host had 29% steal time, and its load waited for a lock. | 227, 419, 434 s |
| Build indexes and catch up | Can overlap | 198 s | 289 s | 374 s | 51% | 1% | 12% | The same host | 269, 461, 483 s |
| Hash the replicas | Can overlap | 192 s | 292 s | 369 s | 53% | 1% | 12% | The same host | |
| Hash the sources | Can overlap | 176 s | 266 s | 278 s | 50% | 1% | 18% | 40% steal time | |
| **First match** | **121 s** | 216 s | 298 s | **378 s, 3.1 times the limit** | | | | | 382, 553, 588 s against 90 s |
| Verify 75 million changes | Not counted | 48 s | | 78 s | | | | One replica host's processors | |
| The cutover's pause | 0.24 s | 1.0 s | | 1.5 s | | | | One shard's fence took 1.6 s to open; the median was 0.13 s. | 0.99 s |

The limit is the 176 GB that the read regions received, at the 1,456 MB/s of their best ten seconds. That is a rate which the run reached, so the hardware's limit may be lower.

The phases now overlap: the last replica matched 36 s after its last row. The load itself is what takes long. The replicas' transfer waited for the sources nearly all the time
(265 of 298 goroutines at one site). On the sources, 70 goroutines waited for the database although only about 8 of their backends were active, 57 for the network and 22 for pacing, and 23 computed. Of the backends that loaded
the target, 11.5 waited for a relation lock, 5.5 to extend a relation, and 9.6 computed. So no single resource was full, and I did not find what the sources' reads wait for.

## The queues on the sources

Before `start`, the slowest 1% took 117 ms. During the copy, the hot shard and the six shards of two hosts with 23 and 63% steal time fell into queues for their hottest rows:
on average 569 backends waited for another's transaction ID. The queues outlasted the copy, and the hot shard's formed again after I had emptied it. The earlier run had a p99 of 64 ms in its copy.
No run without lagproof shows whether these hosts can carry that load at all, so **lagproof's share in this is unknown.** Pacing's floor was 32 MiB/s for each of a host's three shards.

I changed the run in these ways:

- I ended `copy` after 440 s. Every shard had matched, and only long transactions blocked the cutover.
- I restarted client hosts six times, which drops their queues. Four of the eight continued at 42% of their rate, and the hot shard lost its factor. The heal's step
  ended during one such restart.
- I set `cutover.max_pause` to 45 s. The measured pauses were below the default of 2 s, but the default's preconditions had refused.
- The steps `subtree`, `standbys`, `upgrade`, `throughput` and the second `steady` were left out for time. The rehearsals with three or four shards included them.
- A restarted load checks its writes as it stops. So 10.2 million acknowledged transactions were checked in all four copies before the lost hosts and the promotion, and not again.
  The other 14.2 million were checked at the end.

The hosts' own samples were not collected after the isolation, so the heal has no account of its time.

## Wrong guesses

- I expected a restart of the hot shard's load to clear its queue for good. It lasted a few minutes.
- I expected 45 s to admit any transaction. Single ones waited for over 200 s.
- The rehearsals had no steal time, and so never showed that one host in 23 decides whether a cutover is permitted.

## One machine

Three alternating runs on 32 idle cores. The host made the processors wait for 706 s in the slowest run of the final build.

| Script | 63c854af | c01b1e0d |
|---|---|---|
| `undecoded_backlog.sh`, thousand transactions/s | 98, 117, 106 | 183, 234, 243 |
| `time_to_permitted_cutover.sh`, with a deadline of 110 s | Timeout, timeout, 19.3 s | Timeout, 19.7, 18.7 s |

The backlog's rate was 252,000 and 313,000 at eeefdfa4, in runs that did not alternate with these. **A regression of 10 to 20% is possible,** and was not bisected.
The deadline included the set-up and the final comparison, and was too short for the copy. The one pair that finished shows no gain.
