# Epoch fence

The mechanism is the design's: a statement trigger reads a sequence, and `ALTER SEQUENCE ... RESTART`
waits for writers. Its tests pass on PostgreSQL 15 and 18, with a role that is not a superuser. These
details were decided here.

## Exemption

Exempting lagproof's role would exempt an application that connects as the same role, which is common
with `postgres`. Exempting `session_replication_role = replica` would exempt restore scripts. The fence
requires both the installing role and `lagproof.agent = on`.

## A closed fence refuses even bypass_fence

This departs from the design. The first version honoured `bypass_fence` in every mode. Such a write
follows the final marker, so after a commit the primary has acknowledged a write that reaches no other
copy. The closed mode lasts milliseconds, and `force_decision` is the exit if it lasts longer.

Fencing `lagproof.marker` like any table gives "no marker, repair or DDL after the final checkpoint" with
no further code.

## Finding clients that bypass the gateway

| Option | Assessment |
|---|---|
| Compare `pg_stat_activity` with the gateways' backends | Counts readers and correctly stamped direct clients; misses short connections. |
| The trigger takes a session advisory lock | Precise, but changes state that applications can see, and an idle session blocks cutover for ever. |
| The trigger calls `nextval` | Changes the application's `lastval()`. |
| The trigger calls `setval` with the second and its PID, at most once a second (chosen) | No visible state, catches short connections, names one sampled client. |

## Transitions in Go, effects in SQL

The first version also ran the effects of a transition (marker, position row) from Go, which took up to
five statements inside the stall. Its emergency function only changed the sequence, so a forced reopen
left the log waiting for an abort marker, and the migration would have had to start again. Now one SQL
function, `set_fence`, holds the effects for both callers, and a migration continues after emergency SQL.
Whether a transition is allowed stays in pure Go functions, which the model checker runs.

## Cost

`BenchmarkInsertStatement` on a busy machine, two runs: an `INSERT` inside the server takes 2.3 to 2.7 µs
without the trigger, 4.1 to 6.2 µs when stamped and 11 to 14 µs when unstamped. The stamped path is
inlined in the trigger with qualified names; the rest went through a function with a `SET` clause. With one statement a
transaction that call cost about 60 µs, so all but one unstamped write a second now skip it; see [pacing.md](pacing.md#the-trigger).

## An old primary restored from a backup

Its fence is open at the old epoch, and nothing in the database distinguishes a restore from a restart.

| Option | Assessment |
|---|---|
| The fence refuses writes after every start until an agent confirms it | Closes the window, but an application could then not survive a restart of its primary without lagproof's nodes. |
| The agent of a former primary reads the fence every 50 ms, and reconnects as often (kept) | The window was up to 2 s, and 24, 44 and 77 ms in three runs afterwards. |
| Writes without an epoch wait up to 5 s for that confirmation (chosen) | No window while the agent runs. A restart delays direct writers until the agent's next read of the fence. |

The waiting writers hold the lock that a change of the fence needs, so the agent answers with `setval`. Their deadline is a sequence too:
with one for each statement, a `statement_timeout` below 5 s would have refused every write for ever while no agent ran. Stamped writes
do not wait. That would cost a second sequence read in every statement, and make each gateway depend on the agent after a failover.

A gateway that knows the cutover never used such a server, but one that had missed it did. It now asks the shard's nodes
and the coordinator nodes for their topology whenever it connects to a new run of a server. It waits at most a second,
because an isolated primary site must keep writing; a site that is both restored and isolated therefore cannot know.

The trigger calls `check_fence` for writes without an epoch only once in each second. A test server that restarted within the second of its
last write therefore accepted one more before the confirmation. We first changed the test, reasoning that no restore is that fast. A
review refuted that: the clock of a restored virtual machine can pass through the recorded second. The trigger's shortcut now also requires
that this run of the server is confirmed, which costs only writes without an epoch, and the test has its original timing.

## Parents that are not migrated

A write through a parent fires only that parent's statement triggers. An excluded or unlogged parent had none, so
`DELETE FROM parent` changed its migrated children under any epoch. Such ancestors are now fenced with their descendant.
Refusing the combination was rejected: every new child of an excluded table would fail. A foreign parent is refused,
because PostgreSQL 15 gives it no `TRUNCATE` trigger.

## Writes without an epoch

At first only the original source accepted them. That stopped pg_cron and pg_partman after a cutover, made a restored dump of the
new primary refuse writes, and broke the runbook's own decommissioning. An open fence now accepts them, except in a transaction
that began earlier: it may have read a replica's stale rows.

| How to know that a transaction began earlier | Assessment |
|---|---|
| Its snapshot does not see the fence's row | True only under REPEATABLE READ. |
| List the virtual transaction IDs at the opening | A session can find its own only by scanning `pg_locks`. |
| Compare `now()` with the time of the opening (chosen) | One clock, the server's. A backward jump refuses writes for its length; a jump between a transaction's start and the opening could admit that one. |

The time is recorded after the opening has committed, so no transaction falls between the two. An abort keeps the old time, because no row changed.
A second sequence read would have cost every such write, so the trigger's shortcut reads one value that packs the current second and the opening's.

## Role changes

PostgreSQL fires no trigger for a role, and does not record which session changed one, so nothing inside it can apply the fence.
The gateway therefore runs `check_fence` before a statement whose own words change a role.

| Option for the simple protocol | Assessment |
|---|---|
| Add the check to the query's text | Atomic, but changes error positions and `current_query()`. Not built. |
| Execute it without Sync before the query | Atomic, but after an error the server skips the query and never answers. Not built. |
| A query of its own, whose result the gateway awaits (chosen) | Atomic inside a transaction block. Otherwise a cutover can fall between the two; the change then stays on the old primary, where it blocks the rollback. |

In the extended protocol the check shares the statement's transaction.

## Details omitted from the manual

### The fence

| Session | Primary | Closed for a cutover | Replica |
|---|---|---|---|
| Current epoch | writes | refused | refused |
| Any other epoch | refused | refused | refused |
| No epoch | writes, if its transaction began after this copy became the primary | refused | refused |
| Superuser with no epoch and `SET lagproof.bypass_fence = on` | writes | refused | writes, and causes a mismatch |
| lagproof's role with `lagproof.agent = on` | writes | refused | writes |

Background jobs that run on every copy, such as pg_cron's, therefore succeed only on the current primary. Every primary records
its latest writer without an epoch, which `status` names. The start of such a transaction is compared on the server's own clock;
after that clock is set back to before the opening, these writes are refused until it has caught up.

`SELECT * FROM lagproof.fence` shows the state of a copy. Mode `held`, for a primary that lacks logged
transactions, admits the same sessions as a replica. The fence does not cover excluded tables without a
migrated descendant, temporary tables, large objects or roles, for which PostgreSQL has no trigger. A role change that commits on the
current primary without a gateway therefore reaches every region, whatever the epoch of its session.

PostgreSQL runs no trigger for `EXPLAIN ANALYZE` of `CREATE TABLE AS`, `SELECT INTO` or `CREATE MATERIALIZED VIEW`, and
allows it even in a read-only transaction. Read endpoints refuse it. Any other client, a function or a SQL `PREPARE` can still
create the relation. On any copy, such a table makes verdicts `pending` and blocks cutover until it is dropped, and `status`
names it. Such a view blocks cutover if it is on the primary.
