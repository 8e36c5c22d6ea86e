# Cutover protocol

## Problem

Switch all shards or none, with a stall under 100 ms on a local network and under 500 ms with round trips
of 30 to 80 ms, while any party may crash or be cut off.

## Counting round trips

A literal reading of the design, with a driver in an arbitrary site, needs: hold 1, close 1, match 2,
vote 1, read and swap through a follower 3 to 4, push to targets 1, push to gateways 1. That is ten or
eleven round trips, over 800 ms at 80 ms. The savings below are by arithmetic.

| Change | Round trips saved |
|---|---|
| The driver runs in the source site, where close, vote and the verifier are local | 3 |
| The etcd leader moves to the driver beforehand, and the swap starts from the cached state | 2 to 3 |
| Nobody pushes the decision: nodes stream it, and gateways wait inside the target's PostgreSQL for the fence to open | 1 |
| Remote gateways are drained before those of the source site | 1, for clients in the source site |

Three remain: match, commit and open. Overlapping commit with match would commit on a guess.

## Departures from the design

Sequence values travel in the driver's `ready` request, not in the final marker, and the target sets them
before the decision. They are harmless on a replica and each attempt overwrites them. This takes them off
the path after the commit, and a target that restarts then needs no copy of the marker's payload.

`preparing` does not make gateways hold. It is recorded before the slots are created, which can take as
long as the oldest write transaction, and an explicit hold follows.

## No durable driver, no lease

An abort is always safe, so the driver's state is never stored. Every other coordinator node keeps one
request open to the driver and aborts when it returns or fails. A closed source aborts after the maximum
pause. A lease would have added a clock and a delay and no safety.

The decision is applied by whichever node of the copy reads it first. With only the agent doing so, its
death between close and abort would have kept a healthy database closed.

## Model checking

Spin would check a second description of the protocol. The test instead runs the real transition
functions under breadth-first search, with every command replayable at any later time and every
participant free to act on any past topology. Two shards with two attempts and three sites with three
attempts each have about 68,500 states and take 2 s. Twelve planted bugs are each found.

The real functions passed on the first run. The planted bugs showed that two guards which look like
tidiness are essential: accepting a delayed `close` lowers the recorded attempt and ends with the source
writable after a commit, and accepting a delayed `ready` leaves a committed target that never opens.

The model omits gateways, which safety does not depend on, and assumes durable fence transactions and a
linearizable etcd. The end-to-end fault tests cover the I/O. They suspend an attempt with a `CHECK`
constraint on `lagproof.fence` that takes an advisory lock, so the product has no test hooks.

## A failure outside the model

Failing the source over between its close and its vote, with the slot lost, left a shard without a primary.
The log store began a new generation, and the target's applier jumped to it. Match and ready were already
true, so the attempt committed, and the target then refused to open because it was not at the final
position. The model assumed that a replica cannot move while its source is closed. Now the log store
waits while the fence is closed, and a ready target opens even if a resync has begun since.

## Stall

`make bench-cutover` on an otherwise idle 32-core machine: two shards, synchronous standbys, fsync on,
1,000 transactions/s, three alternating runs of eight cutovers. A typical cutover spends 3 ms in hold,
8 in close, 6 in match, 2 more in ready, 3 in vote, 2 in commit and 15 in open.

| Change | Median stall, range of three runs |
|---|---|
| Both nodes of a copy race to apply the decision | 47 to 50 ms |
| The second node waits 200 ms (other changes landed in between) | 44 to 47 ms |

The first cutover of each run took 55 to 69 ms, and that is the one that users perform. Timing `set_fence`
in psql on a busy machine showed why: 10 ms in a new session, 6 ms once the function was compiled, 4 ms
once the event triggers were too, and 3 ms once the marker's trigger was. `prepare` now runs all three in
a transaction that it rolls back. That change alone took the first cutover from 53, 66 and 67 ms to 48, 48
and 55 ms.

With 80 ms round trips between all sites and eight shards, 18 cutovers stalled a client of the old site for
381 to 493 ms. The floor is 320 ms: three round trips and the client's own write to the new primary. The
first cutover to each site was one round trip slower than the next, which suggested statement preparation on
new connections, so the fence query no longer prepares one. A second series ran on a host whose CPUs were
contended and gave 393 to 668 ms before that change and 384 to 558 ms after it, so the gain is unproved.
Delaying the topology cache's fsync after a commit is unmeasured too.

`prepare` also times a trial checkpoint. `max_lag` admits a replica that is 5 s behind, which would
otherwise stall clients for the whole `max_pause` on every attempt.

In a rehearsal with ten shards on 4-core machines, the primaries opened after 586 ms but the longest client
latency was 1,483 ms. The suspected cause is that the queued transactions open server connections, because a
gateway prepared only as many as it used before the pause. It now prepares as many as 750 ms of its current
rate would queue, up to its pool size. One local run at a low rate showed no difference (267 and 268 ms).
Demotions on the source took up to 570 ms in that rehearsal, so the machines themselves may be the cause.

## The stall after the commit

At 64 shards the commit came after 811 ms and the longest client latency was 4,751 ms. A later run with nine shards on
slow one-core hosts had the commit at 292 ms and a latency of 1,950 ms. So most of the stall followed the decision.

**Wrong guess: the last shard opened late.** `open` was reported at 655 to 2,263 ms, but in the nine-shard logs one
target's hasher saw the opening 640 ms before its agent reported it. The clients had been released, and their 64 backends
probably starved the agent or its standby. `timings` now has each gateway's own pause and backlog, which is what clients see.

What stood between the commit and a client's first acknowledgement, and what each change gained alone:

| Cost | Change | Measured |
|---|---|---|
| The opening took five round trips to PostgreSQL, created a file (`ALTER SEQUENCE RESTART`), and waited for the disk and the standby | One round trip. The row commits asynchronously and a plain `setval` follows. A client's commit flushes both. | Not alone. With no link delay, `open` takes 6 to 12 ms, and took about 15 ms. |
| A backend's first transaction used 6.7 to 7.0 ms of CPU, against 1.2 ms later, although its statements were parsed | `prepare` also plans them with `EXPLAIN EXECUTE`, and fires the fence's trigger on lagproof's own table | 4.3 to 5.2 ms with the plans; 3.1 to 3.5 ms with the trigger. Firing it on each user table gave 2.2 to 2.5 ms, but would run the user's triggers. |
| All 64 backends started at once, so the oldest transaction finished with the last of them | The pool starts at twice the concurrency that the load needs, by Little's law, and grows for 2 s | With the target on one core, 400 transactions/s and 30 ms round trips, six pairs: 215, 249, 250, 251, 515 and 605 ms with it; 337, 367, 398, 477, 499 and 619 ms without. It lost one pair, on a contended host, and the backlog lasts longer. |
| The queue was rebuilt on the new route in the order in which sessions woke up | Requests keep their arrival time | In one trace the oldest 25 transactions ran after the next 25, about 60 ms later. |
| A client that prepared a statement during the backlog waited for a new login | The auxiliary pool is connected beforehand | Those clients took 510 to 570 ms at 30 ms round trips. |
| The gateway closed its 64 old connections before it asked for the fence | They close a second later | 42 to 46 ms, on a busy machine |
| Reading 1,000 sequences was mostly planning | Cached statements, warmed in `prepare`; the list is compressed | 85 to 194 ms on a busy machine; now 17 to 26 ms on an idle one |

The opening is the only fence transaction that is not durable when it takes effect, so the model now lets a target lose
it until a later commit. That adds about 3,000 states. `setval` cannot run inside the transaction: a rollback would
leave the sequence open with no `epoch_start` marker, and the log would skip those writes.

| Rejected | Why |
|---|---|
| Each shard votes as soon as it is ready | It saves one barrier, but a fast shard could no longer reopen by itself while a slow one delays the attempt. |
| Raise the pool's limit when the oldest request keeps ageing | On a host that is short of CPU it ages too, so the limit would rise exactly where it helps. |
| Release before the fence is open, and let writes wait inside the target | It saves one round trip of 30 to 80 ms, but a slow opening would become client errors instead of a delay. Not built. |
| Delay the new verifier and the other reactions to the commit | About 80 ms of CPU on the target's agent, which competes with many backends for a small share. Not built. |

**The benchmark measured its own load generator.** With four connections, 2,000 synchronous commits a second is near
their limit. The gateway's pause was 23 to 33 ms in 18 cutovers, yet the longest latency was 41 to 571 ms, against 69
to 1,004 ms before these changes. On a busy machine the same load fell seconds behind with no cutover at all. The
benchmark now uses 32 connections, for v0.1.0 too, and reports the longest latency before each cutover beside it. That
gave 37 to 79 ms against v0.1.0's 68 to 150 ms, so most of the improvement on the earlier median of 128 ms is the benchmark's.

`Cutover/remote`, with the whole cluster on eight cores, gave 315 to 621 ms after the first three changes and the last,
and 360 to 680 ms before. Its sites compete for the same cores, so it cannot show what a target alone gains.
The benchmark with 80 ms round trips was repeated only at a load average above 200, where it gave 876 to 1,763 ms.

## Details omitted from the manual

### Protocol

A driver on a coordinator node, in the source site if possible, runs each attempt.

| Step | Action | Wide-area round trips |
|---|---|---|
| prepare | Record the attempt in etcd. Create the slots of the next epoch, open the gateways' connections to the target and plan the clients' statements on them, and move the etcd leader to the driver. Then evaluate the conditions of the source and the target. Abort if one is unmet, or if a trial checkpoint, or a transaction open in a gateway, has taken longer than the maximum pause. | writes continue |
| hold | Gateways queue new transactions and finish open ones; those outside the source site go first. | 0 for clients in the source site |
| close | Each source waits for its writers, closes its fence and emits the final marker, in one transaction. | 0 |
| match, ready | Every copy matches at the final marker, and nothing that the conditions cover has changed. Meanwhile each target sets its sequences and commits synchronously at that position. | 1 |
| vote | Each source durably gives up its right to reopen by itself. | 0 |
| commit | One compare-and-swap in etcd decides for all shards. | 1, to the nearest member |
| open | Each node reads the decision. Targets open at the next epoch without waiting for their disks, sources become replicas, and gateways release each shard when its fence is open. | 1 |

The log carries no role, large object, unlogged table or setting. So the source and the target each have a version of that state and of
their schema, which the driver reads around its check and again behind the closed fence. If one has changed, the driver repeats the check
within the pause: a new role then reaches the target, and a new large object aborts the attempt.

No fence can stop a later change of a role or a large object on the old primary. `status` names it as a difference from the new primary,
and so does `finish`. A role that lagproof created there is reset to the primary's instead.

`finish` first took the large objects from the cluster's status, which omits them for a copy that lags or does not answer within 3 s.
A test exposed it: the command's timeout ended during that request, the check passed, and only the expired context stopped the removal.
Refusing every blocker of the site would also have refused an old scrub. `finish` now reads the agent's own answer to the refresh,
and refuses a failed comparison too.

The stall is three round trips plus local work, whatever the number of shards; [benchmarks.md](../../docs/benchmarks.md) has
measurements. [gateway.md](../../docs/gateway.md#sessions-at-a-cutover) describes how sessions move.

### Where the time went

`--json` and the driver's log line `cutover attempt decided` have two fields. `step_milliseconds` is the time from the
hold until each step had finished on every shard. `timings` gives the median and the maximum duration of each part,
names the slowest shard or gateway, and has the duration on each of them in `each_ms`.

| Part | Duration of | If it is long, check |
|---|---|---|
| `hold_gateway` | The open transactions of one gateway | The application; the source's commit latency |
| `close_fence` | The source's wait for writers and its synchronous commit | Direct writers; the source's disks |
| `close_log`, `close_sequences` | Then, concurrently: logging the final marker, reading the sequences | The log stores' lag and disks |
| `match` | The wait until every copy has applied and hashed the marker | The farthest or slowest replica |
| `match_versions`, `match_recheck` | Within `match`: reading the versions, and repeating the check if one has changed | The size of the catalog; DDL or role changes during the attempt |
| `ready_apply`, `ready_fence` | The target's wait for the marker, then its synchronous commit | The target's lag and disks |
| `vote`, `commit` | The source's synchronous commit; etcd's | The source's disks; the coordinators' |
| `open_fence` | The target's opening, until it is durable. Clients do not wait for its end. | The target's processors and disks |
| `gateway_pause` | One gateway's hold of one shard, until it saw the fence open | The parts above |
| `gateway_backlog` | Then the time until the queued transactions had ended, up to 5 s | The target's processors and disks; `gateway.pool_size` |

`hold`, `close`, `ready` and `open` are the same steps as the driver sees them, with their round trips. `prepare`
precedes the pause.

### Failures

| Failure | Result |
|---|---|
| A step fails, a copy differs, or the maximum pause elapses | The attempt aborts and the sources reopen. |
| The driver dies or is cut off | Another coordinator node, or a closed source, aborts the attempt. |
| The source site is cut off, or the quorum is lost, before a shard votes | That shard reopens by itself after the maximum pause. |
| The same, between a shard's vote and its receipt of the decision | **That shard stays closed until it reaches a quorum.** The window is one round trip. |
| A source or target agent dies | The copy's second log store node applies the decision; without one, the agent does when it restarts. |
| A target database is down after the commit | Its shard opens when it or its promoted standby is up. The other shards are already open. |
| An old primary restarts | It stays fenced. |
| An old primary is restored from a backup older than the cutover | Gateways do not use it: one that missed the cutover first asks the shard's nodes and the coordinator nodes for the epoch. Its agent checks it every 50 ms, fences it and resynchronizes it. Until then it accepts direct writes of the old epoch, which reach no other copy. If a whole site is restored, keep its clients away until its nodes reach another site. |
| A message of an earlier attempt arrives late | The fence has recorded a later step and ignores it. |
| A clock jumps | No decision depends on a clock, and timeouts use the monotonic clock. |

`make test` explores every interleaving of the protocol's state machines, for two shards and two attempts
and for three sites and three attempts. `make cutover-faults` injects each fault at each step of a real cluster.
