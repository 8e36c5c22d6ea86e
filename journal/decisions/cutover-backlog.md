# The backlog of a cutover

## Problem

On separate machines the gateways paused for 400 ms, but the longest latency of the hot shard was 11 s and still growing.
After two minutes it was 122 s, and the rollback was refused for the long transactions. The shard had 530 sessions, 800
transactions/s and Zipf keys; about 6% of its transactions update the hottest row.

Wait events, sampled five times a second, gave the cause. Before the pause, 0.1 statements waited for a row lock. After it,
about 470 did (`transactionid`, `tuple`, `LockManager`), while the host was a third idle. PostgreSQL wakes every waiter of a row at
each commit and serves them in no order, so a long queue lowers the row's throughput below its arrival rate and never
drains. The other shards, with a quarter of the load, recovered within a second.

We had rejected this guess after a run on one machine, whose pause was 150 ms and whose commits waited for no network.

## Options

The longest latency of the hot shard in ms, on 6 cores. Each figure is one switch; the machines' speed varied.

| Release of the backlog | To a target 30 ms away | Back |
|---|---|---|
| All at once | No recovery | |
| At 1.5 times the arrival rate, with pauses of 390 to 700 ms | 5,280; 13,098 | 2,345; 1,759 |
| A limit on concurrent transactions | 766 | 1,213; 1,205 |
| The same, with huge pages on the target | 439; 543; 1,769 | 1,020; 703 |

A rate looked ideal: it needs no knowledge of a transaction's duration, and in theory lengthens no wait. But each session's
first transactions on the target are expensive. The host was 85% busy for six seconds, against 55% later, so it could not do
1.5 times the work, and the excess queued on the row again. A limit slows down with the server.

A fixed limit would starve an application with long or interactive transactions. So the limit grows at the arrival rate until
eight transactions have ended, which measures the concurrency that this rate needs at the new distance. It is never below the
concurrency before the pause, doubles every 3 s and ends after 12 s. The queue's timestamps give the arrival rate, so an
unpaused pool measures nothing.

We also tried the limit together with a cap of 1.25 times the arrival rate, alternately on 8 cores, six switches each. The longest
latency was 399 to 586 ms with the cap, except 5,712 ms once while the hypervisor took half of the host's CPU time, and 432 to
1,065 ms without it. That was too little evidence for a second mechanism, and we left it out.

With 65 shards (63e7369), four switches gave 5,056, 2,124, 1,598 and 3,257 ms on the hot shard, and it recovered each time. The pause
was 0.6 to 0.8 s there, against 0.4 s with four shards, so the backlog was nearly twice as long. The cap deserves a test at that size.

## What remains

- While the backlog drains, the hottest row is saturated, and one of its 30 to 80 waiters can lose for a second.
- Clients that reconnect after a gateway's restart bring their own backlog, which no queue shows. The hot shard then took 3 to 6 s, and 26 s in the full run.

## A promotion left clients waiting

The same rehearsal destroyed the primary site. `promote` succeeded in 3.4 s, but three of six shards acknowledged nothing
afterwards. A destroyed host sends no reset, every session had a statement in flight, and a route's open transactions were
allowed to continue. On one machine the killed servers had reset their connections. The gateway now closes every connection
to a site that a promotion has declared lost.
