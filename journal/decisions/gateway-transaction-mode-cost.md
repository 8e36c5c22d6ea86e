# The cost of a change of client in transaction mode

## Problem

PgBouncer's transaction mode answered 4.7 times as many key lookups. The server's time showed why. These are two runs of pgbench pipelines
on PostgreSQL 15, with 260 functions, about as many as lagproof installs:

| Statements | µs |
|---|---|
| The lookup | 36, 38 |
| After `DISCARD ALL` | 40, 48 |
| And `BEGIN`, `COMMIT` | 43, 55 |
| And the [reuse check](gateway-reset.md), without its scan of `pg_proc` | 108, 123 |
| With that scan | 196, 260 |

We had blamed `DISCARD ALL`, but the cost was in parsing and planning the check. Prepared, with separate resets in place of `DISCARD ALL`,
the whole took 73 to 75 µs, but a statement of the gateway would then have to survive each client.

## Changes

`make bench-gateway BENCHMARK=Standby/transaction`, 200 clients, simple protocol, a migration with a synchronous standby. The figures are the
processor time of proxy + server in µs, from single runs on a loaded machine. The last two rows are from a later, quieter cluster with the compiled fence.

| Step | Read | Write |
|---|---|---|
| PgBouncer | 19 + 47 | 28 + 177 |
| Before | 164 + 531 | 208 + 1,032 |
| [Commit proofs](gateway-commit-proof.md) | 118 + 474 | 157 + 1,322 |
| The check for temporary objects is pipelined, and the catalog lease replaces the check for libraries | 55 + 199 | 95 + 825 |
| The same build again | 41 + 151, 45 + 162 | 170 + 1,477, 138 + 1,212 |
| `SET application_name` instead of a query, if that is the only setting | 38 + 105, 45 + 112 | 124 + 1,224, 157 + 1,607 |

The lease can replace the check because an event trigger makes the creation of a C function wait until every gateway has ended its lease.
That exists only during a migration, so the check remains outside one, and on read endpoints.

## What stands in the way

A read still costs the server 2.3 times PgBouncer's, for the reset, the new seed and the check for temporary objects.

A write costs four to eight times as much. `DISCARD ALL` drops the plans of the fence's trigger and the gateway's prepared proof. With `RESET ALL`
in its place, as an experiment, a write took 553 and 840 µs instead of 1,224 and 1,607. We keep `DISCARD ALL`: a function's cached plan can hold
the result of a function that is wrongly declared `IMMUTABLE`, such as one that returns the tenant, or a literal in the previous client's time zone.
Keeping plans needs a lease on the absence of such functions, and equal settings.

Per-statement latencies of one session on a busy machine divide that cost. After `DISCARD PLANS` a one-row `UPDATE` took 462 µs instead of 182. Of the difference,
130 µs plan `allows_shortcut`, about 40 the other plan-time functions and 110 the trigger's own expression. Parsing the guard again takes another 100. So even a free
`allows_shortcut` would leave a write at over three times PgBouncer's cost, and only keeping the plans can close the gap.

A protocol-level prepared statement still costs a round trip after each change of client, to compare its result type.
