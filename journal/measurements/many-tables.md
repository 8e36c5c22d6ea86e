# Draining thousands of tables

## Problem

On separate hosts, seed 55 (1,592 tables) drained at 0.77 times the speed of a subscription, and seed 36 (1,391 tables) at 1.04.
The figures below are single runs on one machine with 32 cores and a load average of 50 to 400, so only CPU times are comparable.
One replica spent 141 s in its backends, 35 s in its agent and 6 s in its walsender on the 382,000 changes of seed 55.

| Cause | Evidence |
|---|---|
| Autovacuum invalidates each table, and for each invalidation every backend visits all its plans | One loop beside `ResetPlanCache` had over a third of all samples; the server has no symbol for it. Without autovacuum the backends needed 36 s. |
| Each of eight sessions parses and plans five statements for each table, and uses them about four times | 40% of those 36 s |
| The garbage collector ran continuously at the soft limit of 640 MiB | A third of the agent's samples, after the other changes |
| A flush of the digest index made one Pebble lookup for nearly each change | A tenth of the agent's samples |

## The form of a statement

These are microseconds of a backend for one row of eight columns, through `PREPARE` and `EXECUTE`.

| Form of the update | Planned for one use | Cached |
|---|---|---|
| `unnest` of text arrays, as before | 235 to 246 | 24 to 29 |
| Subscripts of text arrays | 176 | 30 |
| Subscripts of typed arrays | 138 | 29 |
| `unnest` of an array of the row type | 114 to 117 | 19 |
| One execution for each row | 61 to 63 | 19 |

We chose the last for few rows. A statement switches to arrays once the rows that would have been faster there have cost as much
as that plan. Parameters have built-in types only, because a prepared statement would keep the OID of a dropped type.

## Changes

| Change | Gain on seed 55 |
|---|---|
| Single-row statements, at most 2,000 plans for each session, and one shared plan for the probes of equal indexes | Backends 33-36 s to 26 s, without autovacuum. We did not repeat the run in which autovacuum struck. |
| A batch of many tables starts beside others only when it is full | 24 batches to 15, and 26 s to 21-23 s |
| Statements are built 1 MiB at a time, a batch releases its committed predecessors, and the soft limit follows the live data | Agent 29 s to 16 s |
| The flush writes its pairs in key order, and reads through one iterator | Not measured by itself |
| DDL evicts only the definitions of the tables that it locked | Not measured by itself; reading 1,592 definitions takes 0.4 to 0.9 s |
| The last batch before DDL starts at once, and a view reuses the layouts of the index | Seed 74: 22.7 s to 18.2 s, but its subscription gained as much; the primary's agent 15 s to 8 s |

Giving each table to one session would divide the per-table costs by eight. It is impossible, because a batch has to become
visible in one commit. Four sessions with batches of three times the size needed 19 s instead of 33 s of CPU, but no less time.
Smaller batches where a few tables have most changes gained nothing on seed 74 (19.1 s against 18.2 and 18.7 s), and were dropped.

Our first guess for the agent was the flush. It was the smaller part, and a benchmark of the applier alone hid the larger one,
because it had no memory limit.

## What remains

| Miss | Profile | Limit |
|---|---|---|
| Seed 55: 0.95x on the contended machine, from 0.54x | Backends 24 s, agent 16 s, walsender 3 s; the subscription took 13 s. No function has over 5%. The stage that follows the previous commit has 2,550 statements for 4,200 rows, and takes 0.25 s in each of 12 batches. | 43 s on eight cores is 5.4 s, or 2.5x. The serial stages and the first batch take 4.7 s. One session applies everything in 12 s of CPU; each further one adds about 2 s. |
| Seed 36 | Backends 15 s and the applier 4.5 s, without verification. The serial stage has 3,500 statements, and takes 0.32 s in each of 7 batches. | 3.6 s with the first batch, against 19 s for the subscription in another run. |
| Seed 74: 1,770 tables, two exclusion constraints and DDL; 1.9x | Backends 39 s, with GiST functions at the top. One or two are active most of the time, and no batch fell back. We suspect the skewed rows and the drain before each DDL statement. | 53 s on eight cores is 6.6 s, or 5x. |
| Seed 34: 200 tables and key changes; 2.1x | In 3.6 s: backends 9.1 s, agent 6.2 s, walsender 1.9 s. No function of the server has over 4%; a fifth of the nodes' samples are in one lock function of the kernel. | 17 s on eight cores is 2.2 s, or 3.5x. |

Since the fence keeps one plan for each table (source-cost.md), seed 55 has 1.4x on a quiet machine at 0.6 of the scale, with 18 s in the backends and
11 s in the agent. We did not separate that change from the quieter machine.

## 2,000 hash partitions

The goal is at most twice the time of one partition. Single runs gave 1.7, 2.7, 1.8 and 2.6, and 4.96 beside three other benchmarks. This profile
is of one replica in three consecutive drains of 200,000 updates.

| Drain | Seconds, against one partition | CPU of the backends | Walsender |
|---|---|---|---|
| First | 2.2 against 0.84 | 11.2 s against 2.2 | 1.4 s |
| Second, probably beside autovacuum | 2.3 against 1.3 | 19.3 s against 2.7 | 2.0 s |
| Third | 1.2 against 0.95 | 4.7 s against 1.5 | 0.8 s |

The excess is the first use of each table in each of eight sessions. Through `psql`, opening, planning and first executing an update of all 2,000 took
0.5 to 0.75 s, and a later execution 0.05 to 0.09 s. The sessions pay that in parallel, so the limit for a first drain is about 1.6 times the plain one.
A quarter of it was compiling the fence's trigger. With the one-call trigger of source-cost.md, three runs on a quiet machine gave 1.70, 1.86 and 1.88.
The chosen trigger gave **3.0** in its one run, which misses the goal; it plans a larger expression for each table. We kept it because the one-call
trigger cost the source another 10% of its throughput. A trigger function whose body follows the copy's role might have both gains; it is not built.

With those partitions, `start` takes 35 s and the first match another 40 s. For each table, `reconcile_table` takes 12 ms on the source and 8 ms on a replica,
its `COPY` 14 ms, and reading its definition for the standby's scrub 6 ms. Of each 3 ms call of `list_table_states`, 1.8 ms were a scan of `pg_type`, which is now an index lookup.

## From check to cutover with 20,000 tables

At 63c854af the first match of 20,000 tables took 16 times as long as that of 2,000. These are single runs with one target, both sites with a standby, on three
cores of a machine with a load average of about 165. Each table has 20 rows and two indexes. The time of a constant statement varied by half between runs.

| Step | 2,000 | 20,000 | Ratio |
|---|---|---|---|
| `check` | 6.5 s | 20 s | 3.2 |
| `start` | 14 s | 78 s | 5.6 |
| Copy and first match | 23 s | 328 s | 14.2 |
| The same, processor time of the two agents | 12.4 s | 165 s | 13.3 |
| The same, of the two leading servers | 39 s | 518 s | 13.1 |
| `status`; a later `verify` | 0.06 s; 0.08 s | 0.08 s; 0.21 s | |
| `cutover --dry-run`; `cutover` | 1.1 s; 4.2 s | 11 s; 26 s | 9.3; 6.2 |

All steps to the first match together have a ratio of 9.8, but the copy alone misses the goal of 10.

| Cause | Evidence | Change |
|---|---|---|
| The query of one table's definition had a recursive union whose estimate, and so its hash table, grew with `pg_type`. The scrub of a standby runs it for each table. | 6 ms a call at 9,000 tables | 0.4 ms a call at 7,000 |
| The scrub's scheduler compared each waiting table with each running job, up to ten times a second. | 16% of the agent's samples | A lookup, and a pause of 20 times the pass |
| A loading replica refreshed its schema status every 5 s. | 75 calls of `relink_objects`, 13 s in all | A pause of 30 times the refresh |

With only the first change, the agents' ratio was 24 and the servers' 18, on a busier machine; the other two were not measured separately. We had expected
sequential scans of a catalog for each table, and the plans of all statements over 150 ms showed only that of `pg_opclass`, whose size is constant.

What remains is work that visits every table each second, for as long as the copy lasts. The catalog probe of each checkpoint took 132 s in 437 calls on the source,
and the comparison of a checkpoint a fifth of the replica agent's samples. The probe continues under any writes. It is what detects DDL that bypasses the event
triggers, so the next step is a checkpoint interval that follows the size of the catalog; `status` would have to know that interval.
