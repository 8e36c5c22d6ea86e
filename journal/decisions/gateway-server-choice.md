# Gateway: choosing the server

## Problem

In one chaos run (mixed 8), clients of one gateway got PostgreSQL's own "cannot execute UPDATE in a read-only
transaction" after a cutover, and never recovered. The logs were lost. An earlier scale run had written to an unrelated
database at a lost primary's address.

## Cause

The first guess was a pooled connection that outlived a failover. That is impossible: a primary becomes a standby only
through a restart, which closes its connections. The design had one unproven step. The monitor connected with pgx's
multi-host string, and took the address of the *last dial* as the primary's. pgx also dials to cancel a failed query, in
the background. If the link to a standby failed during `SELECT pg_is_in_recovery()`, that dial could follow the primary's.
The monitor was then healthy on the primary for ever, and vouched for client connections to the standby.

`TestLinkFailureDuringTheCheckOfAStandbyDoesNotRouteClientsToIt` forces that order, and got the same error from the old
code. Without the logs it is not proven that the chaos run took this path, so the other paths were closed too.

## Options

| Case | Options | Chosen |
|---|---|---|
| A client connection reaches another server than the monitor (the bug, DNS, a load balancer) | `in_hot_standby` is free but misses another primary. Looking for the backend's PID from the monitor can collide. | Each connection reports the postmaster's start time: one more round trip per login |
| An unrelated database | "Has a fence" accepts another shard's primary. The system identifier is forgotten at a restart, and changes when a replica is rebuilt. | `lagproof.identity`: shard, site and a value derived from the migration's secret |
| A deposed primary that still runs | Its commits block without the standby, but it was listed first, so the gateway returned to it after every timeout. | Connect to all hosts at once, and compare timelines. Remember them, so that the old primary is refused while the new one is down |
| A silent primary | The monitor's 4 s timeout, 10 s logins and a 3 s connect ran one after another; a multi-host run stalled for 32 s. | Poll the standbys every 250 ms over open connections, and cancel everything in flight at a promotion |

With 64 clients and a primary stopped by SIGSTOP, the last client finished 0.3 s after the promotion
(`BenchmarkFailoverFromASilentPrimary`, mean of two runs on a busy machine).

A review found that the 500 ms wait for the other hosts started at any primary's answer, even a deposed one's. A successor
that needed longer to connect was then never reached. Only a usable primary now starts that wait.

## Not solved

A gateway that has never reached the promoted server cannot know that the old one is deposed. Only PostgreSQL's wait for
the synchronous standby then keeps it from acknowledging a write.

## Details omitted from the manual

### Choice of the server

A copy's connection string may list several hosts. The gateway opens a connection for a client only to a server that:

- is not a standby, and has no older timeline than another host of the copy had when it last answered;
- has this shard, site and migration in `lagproof.identity`, while the migration runs;
- has a fence at the current epoch, and has completed a synchronous commit since it started (not for read endpoints).

Each connection must report the start time of the server that was checked, so a DNS name or load balancer cannot
redirect it. Four times a second the gateway asks the other hosts whether they were promoted, and then closes every
connection to the old primary, even a silent one. `lagproof status` shows why a server is refused. If a promoted server
is gone for good and you return to the old one, restart the gateways.

### Cutover and failures

| Event | What clients see |
|---|---|
| Cutover | Open transactions finish, prepared ones too. New ones wait, then run on the new primary. A transaction that stays open for `--max-pause` aborts the attempt. |
| The client set `lagproof.epoch` | The gateway never replaces it, so after a cutover its writes fail with 25006. |
| The gateway is cut off from the coordinator during a cutover | The fence refuses its writes with 25006. Within a second it holds all transactions, until it learns the decision. |
| PostgreSQL restarts or fails over | Sessions end with 08006 or the server's own error; in transaction mode, only those with an open transaction. New logins wait until the new server has completed a synchronous commit. |
| The client disconnects | Its statement ends within a second. A commit goes on waiting for the synchronous standby. |
| No server within `gateway.queue_timeout` | The statement fails with 57P03 and was not executed. The session continues. |
| Cancel request | Cancels the session's running or waiting statement. It must reach the same gateway. If the server has had the statement for less than 0.5 s, the request is repeated until it answers, which also cancels a handler for `query_canceled`. It is not repeated while the server has several batches of a pipeline. |
| The gateway receives SIGTERM | It stops listening and ends each session with 57P01 as soon as it is idle, or after `gateway.drain_timeout`. |

For a load balancer's health check, use `/readyz` on the node's `monitoring_address`. It fails while the gateway is
starting or draining, or can reach no shard.
