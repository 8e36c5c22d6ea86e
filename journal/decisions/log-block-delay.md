# How long a change waits for its block

## Problem

Each block costs a query for the standby's flush location, an fsync on two stores, a message to each follower, and
usually a commit on each replica. At a moderate rate, which is what each of many shards has, that fixed cost dominates.

## Options

One shard at four sites, `lagproof dev load --rate 1000 --duration 12s` (27,000 changes), two alternating runs each, on a
busy machine.

| Delay | CPU of all nodes, gateway included | Transactions on one replica | Log size |
|---|---|---|---|
| 10 ms | 16.6 s, 16.6 s | 1,549, 1,672 | 2,588 KiB, 2,592 KiB |
| 40 ms (chosen) | 10.8 s, 11.8 s | 544, 587 | 2,228 KiB, 2,244 KiB |

Client p99 did not differ beyond the noise (21 and 18 ms against 32 and 17 ms). The cost is up to 30 ms more replica
lag. Markers end a block at once, so `verify` and read-your-writes do not wait. While a cutover is being prepared the
delay is 5 ms, so that little is left to apply during the pause; that value is by reasoning, not measurement.
