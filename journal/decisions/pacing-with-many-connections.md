# Pacing and polling at 9,000 connections

## Problem

Pacing sampled `pg_stat_get_activity(NULL)`, which searches the process array once for each backend. Processor time on
PostgreSQL 15 with 8,956 idle connections:

| Query | ms |
|---|---|
| `pg_stat_activity`, with any condition | 43 |
| `pg_stat_replication` | 50 |
| `pg_stat_get_activity(pid)` | 1.5, and 0.12 for each further PID |
| `pg_stat_get_backend_idset()` with a filter, in `FROM` | 6.9 |
| The same in the select list | 1.9 |
| `pg_locks` | 6.3 |
| 1,000 calls of `pg_xact_status` during a long transaction | 6.5 |
| `pg_current_snapshot()` | 0.03 |

## Options

| Signal | Verdict |
|---|---|
| Transaction IDs alone | Free, but blind to readers, and a replica's applier would count as the application. Kept as one signal, every 15 ms. |
| `pg_stat_database` | Backends report once a second, which is longer than a pause. |
| The wake-up delay of `pg_sleep` | Not built. It shows no disk contention, and has no scale against which to judge it. |
| Ages of statements from `pg_stat_get_backend_*` (chosen) | Linear. It lacks the application name, so sessions of lagproof's own role are looked up in a weighted sample of 32. |

## Results

`BenchmarkPacing` on three cores of a busy machine, with 32 clients and eight readers on the same cores. Each figure is one run of three or
four alternations, and is the application's throughput with reads against without. For the light load it is the read rate against that of
an idle server.

| Step | Connections | Saturated writes | Saturated reads | Light load |
|---|---|---|---|---|
| 63c854af | 9,000 | 0.46 | 0.42 | 0.74 |
| Linear sample | 0 | 1.03 | 0.33 | 1.00 |
| With the ages of idle sessions | 0 | | 0.28 | 0.87 |
| Busy also by the statement rate | 0 | 0.96 | 1.00 | |
| The same | 9,000 | 0.83 | 0.86 | 0.05 |
| More samples, at random times | 9,000 | 0.98 | 0.78 | 0.92 |
| Frequent pauses while reads are suspected (final) | 0 | 0.96 | 0.88 | 0.81 |
| The same | 9,000 | 0.98 | 0.97 | 0.81 |

The figures include each ramp and the first 4 s, in which the reads are not yet limited. The goals of 0.9 and full speed are thus missed in
the final run for saturated reads without idle connections, and for the light load. We did not separate the causes of the latter: the ramp, the pauses (7%, or
27% after a noisy observation), and the variation of the idle rate that it is compared with.

What we had wrong:

- We expected the ages of running statements to cover readers. Short reads wait for a processor before the statement starts, so
  they lost two thirds of their throughput unseen. The time since a session's last statement began includes that wait.
- That signal alone changed nothing, because the saturated server ran 0.6 statements on average and often did not count as busy.
- We blamed the 0.05 on the sampler's own delay, which adds to the ages. A trace refuted that: the clients ran in step, so each
  sample was one observation, and two samples a pause at a fixed interval followed their period.
- Reads that ran without a limit when the load arrived had "spare rate", so pauses came only every 5.2 s, and the first three observations took 15 s.

## Other periodic queries

`pg_stat_statements` on a primary with 8,950 idle connections, 3,000 updates a second, one long write transaction, a continuous
scrub and `status` every 2 s:

| Query | Calls a second | Least ms | Mean ms |
|---|---|---|---|
| Pacing's statements | 12 | 4.5 | 7.7 |
| The horizon's `pg_locks` | 1 | 15 | 22 |
| Wait events of lagproof's backends | 2 | 3.5 | 6.2 |
| Long transactions; the last direct writer | 0.5 each | 6.5; 3.8 | 9.1; 7.1 |
| The horizon's `pg_xact_status` | 1 | | 0.11 |

No periodic query is quadratic any more. The horizon looks for subtransactions only among the IDs that the feed has not delivered, and among at most
20 million divided by `max_connections`. Beyond that, a subtransaction's rows count as unknown in a gap whose WAL is lost.
