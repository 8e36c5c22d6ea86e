# Thousands of sequences in the pause

## Problem

With 5,000 sequences and 80 ms between the sites, the gateways paused for 4.0 s (cutover) and 3.7 s (rollback), of which 3.3 and 2.9 s
were the [narrowing](stopping-sequences.md) of the source's sequences. Every default attempt aborted.

The source must never return a value that the target will return. PostgreSQL has no atomic exchange of a sequence's value, so a
`nextval` between the read and a `setval` leaves no trace. Only a lock that conflicts with `nextval` excludes it.

## Options

Times are for 5,000 sequences on PostgreSQL 15, on four cores of a machine with a load average of 60 to 320.

| Option | Result |
|---|---|
| Stop the idle ones before the pause | Not built. Nothing says which are idle, and a client that uses one would block the hold. |
| Skip a margin on the target, and stop the source afterwards | Not built. No margin covers a source whose agent dies, and every sequence would jump. |
| Skip the 32 values that `nextval` can take without WAL, and look for later records | Not built. It is exact and needs no lock, but every sequence would jump at each cutover. |
| Prove from `pg_stat_activity` that no backend ran | Not built. It misses a connection that comes and goes, and any direct reader defeats it. |
| Lock with `ALTER SEQUENCE ... START` | 0.82 s without event triggers |
| Lock with `SET SCHEMA` to the same schema | 0.20 s |
| **Lock with `OWNER TO` the same owner, save, exhaust with `setval`, and narrow after the decision** | Chosen. The locks take 0.10 to 0.17 s, and the whole 0.27 s, beside the match. |

lagproof's event triggers would add 0.5 s. The first session disables them inside its own transaction, which no other session sees.

The locks last until the narrowing commits, so a client's `setval` waits and then fails. If their sessions are lost, `nextval` still
fails, but `setval` succeeds until the agent narrows the sequences, as on a replica that was never the primary. Up to 100 sequences are
narrowed in the pause as before, so an ordinary schema does not have that window.

An abort now restores values with `setval`, at 10 µs each in place of 260.

## A wrong guess: the cost of a lock is constant

An exclusive lock visits the fast-path slots of every possible backend.

| `max_connections` | 5,000 locks on one session, s (three runs) |
|---|---|
| 100 | 0.14 to 0.17 |
| 800 | 0.23 to 0.31 |
| 9,200 | 2.4 to 2.9 |

So up to 24 sessions take chunks of 200. That divides the time only by the source's free cores. The work stays proportional to the
sequences times the connections, and only the third option above would end that.

## Results

The gateways' pause with 5,000 sequences, for a cutover and a rollback. Each figure is one switch.

| Set-up | Before | After |
|---|---|---|
| All sites on four busy cores, 80 ms apart | 3.97 and 3.69 s | 0.58 to 0.75 s in six switches, with one session |
| The same with `max_connections = 9200`, and long transactions | | 1.46 and 1.71 s, with 24 sessions |
| Separate hosts, 563 sessions, 7,500 changes/s, long transactions | | 0.52 and 0.65 s, with one session |

So the goal of 0.5 s is missed. On separate hosts the longest transaction took 1.5 and 1.3 s, because the target's processors were saturated
for three seconds while it served the backlog. The continuous scrub and the samples of the sequences now wait 5 s for that.
