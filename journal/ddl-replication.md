# Replicating DDL

## Problem

Logical decoding carries no DDL, and a migration lasts weeks. A statement has to reach every copy at one position, and a
new table has to be fenced and published before its first row. We may install no extension, so the only hook is a
PL/pgSQL event trigger. It gets the command tag and the affected objects, but of the text only `current_query()`: the
client's whole query string. Migration tools send a whole file as one string, with DML between the DDL, and wrap
statements in `DO` blocks.

## Options for the statement text

| Option | Result |
|---|---|
| Replay `current_query()` | Runs the DML a second time. Rejected without building it. |
| Refuse anything but a single top-level statement | Safe, but breaks those tools. |
| Compare catalogs before and after, and generate DDL | Needs a generator for every object kind, and loses `USING` expressions. Not built. |
| Split the string on the replica, in Go | Ships the whole script once per statement, and cannot refuse on the primary. Not built. |
| **Split it in the trigger, with psql's lexical rules** | Chosen. About 190 lines of PL/pgSQL, with no grammar. |

The trigger keeps a byte offset into the query string. A setting is the obvious storage, but
`BEGIN; CREATE ...; ROLLBACK; CREATE ...` would revert it, and the wrong statement would be replayed. `currval` is the
only session state that survives a rollback, so the offset is stored with `setval`. The sequence was unlogged at first;
after a failover on 15.18 every multi-statement DDL then failed with `bad magic number in sequence`. It is logged now.

For DDL inside PL/pgSQL, `PG_CONTEXT` holds the exact text, also after `format()`.

## Effects that the text does not reproduce

| Effect | Solution |
|---|---|
| Rows of `CREATE TABLE AS`, `SET LOGGED` and extension scripts precede the table's publication | The trigger empties the table while it is unpublished and inserts the rows again. Since replaced; see [resent-rows.md](resent-rows.md). |
| `ADD COLUMN ... DEFAULT now()` | The marker carries `attmissingval`. |
| Volatile rewrite, such as `ADD id uuid PRIMARY KEY DEFAULT gen_random_uuid()` | First left to scrub and repair. That was wrong for a new key: the mismatch had not cleared after 2 minutes of automatic repair. With `serial`, three replicas could also agree and outvote the primary. The rows are now resent. |
| `DETACH PARTITION CONCURRENTLY` adds a check constraint | The marker carries it. The comparison with `pg_dump` found this. |

A statement that fails on a replica is recorded and blocks cutover. Stopping the stream instead would let one bad
`GRANT` take a read region down.

A replica's sequences are not advanced, so new bounds can exclude their values. Appending `RESTART` to `ALTER SEQUENCE` did not
cover `ALTER COLUMN ... SET MINVALUE`, which failed on every replica. The marker now carries the value of each altered sequence.

## Statements without an event trigger

`CLUSTER ... USING` marks an index, and cannot be captured. Each replica adopts the primary's marks with the roles.

`EXPLAIN ANALYZE CREATE TABLE AS` creates a table without any trigger, and on 15 even under `default_transaction_read_only`. On
a replica and on the primary the table made verdicts `pending`, so no cutover could lose it, but the reason had no remedy.

| Option | Assessment |
|---|---|
| Revoke `CREATE` on a replica's schemas | Owners and superusers are not stopped, and the grants are compared. Not built. |
| An invalid `default_table_access_method` or `default_tablespace` for the database | Reaches only new sessions, so it can neither close nor open at a cutover. Not built. |
| Have the gateway call `check_fence` first | A separate transaction in the simple protocol, and the primary's table would still be unreplicated. Not built. |
| **Refuse it at the gateway, and name the table with a remedy in `status`** | Chosen. Only a C hook could stop a direct client. |

## What PostgreSQL's regression suite found

We ran the suite of 15.18, without its publication, subscription and tablespace tests, against the primary of a running migration.

- It hung: `ALTER PUBLICATION` locks the publication until commit, so one open or prepared `CREATE TABLE` blocked every
  other. `FOR ALL TABLES` has no such lock, but needs a superuser, cannot exclude a table, and sends the rows of
  `CREATE TABLE AS` before the marker. There are 16 publications now, and a transaction takes a free one.
- An identity column in the history table changed the application's `lastval()`.
- `CREATE TABLE ... AS TABLE pg_class` stopped the stream for good, because `pg_node_tree` accepts no input. It is refused.
- A role that was created, used and dropped between two role synchronizations lacked its privileges at replay. The marker
  now carries them, and the replay grants them for one statement.
- A SQL function that reads a temporary table failed validation on the replicas. Bodies are no longer checked there.
- Two tests still stop a replica with an error, and were left out of the last run: one stores invalid UTF-8 through a C
  function, and one has an index function that calls another without a schema.

In the last run, the replicas replayed 9,673 statements and recorded 26 failures. They involved the row types of temporary
tables, `EXPLAIN ANALYZE CREATE TABLE AS`, functions with `SET role`, invalid indexes and a `NOT VALID` domain constraint.
531 of 532 tables ended identical. The verifier named the other, in which a delete had been lost because the old value
violated that domain constraint. Adding such a constraint is now refused. The replicas drained 13 to 20 statements a second
on a busy machine, several times slower than the primary ran them; we did not profile that.

A later run used the suite of 15.20 without `encoding`, `publication`, `subscription`, `prepared_xacts`, `stats` and `misc_functions`.
The walsender failed with SQLSTATE 22P07, probably on a value from the tests that alter a row type under an existing datum, so the
11,107 captured statements were replayed into an empty database instead. 19 failed:

| Count | Cause | Result |
|---|---|---|
| 11 | A function or domain that uses a temporary table's row type | Such an object is now local, and is dropped with `IF EXISTS`. |
| 1 | `DROP TABLE` of a table from `EXPLAIN ANALYZE` | Dropped with `IF EXISTS`. |
| 2 | `REFRESH` of a materialized view from `EXPLAIN ANALYZE` | Left. It blocks cutover. |
| 5 | `ALTER INDEX ... ATTACH PARTITION` of an index that the replica lacks, apparently after a failed concurrent build | Left. It blocks cutover. |

The suite was not run again after these fixes.

## Cost

About 14 ms per statement with 540 tables, by `pg_stat_user_functions` on a busy machine (one run of 120 statements).
Half of that was the planning of two SQL-language functions; one is now conditional and the other is PL/pgSQL, which
caches its plan. The gain was not measured.

The slow replay was not in the SQL functions: the applier read every table's definition after each statement, about
0.4 s with 2,000 tables. It now reads a table when the log next writes it. Separately, each statement reconciled every
table that its transaction had locked, which is quadratic on the primary too.

The schema has 1,000 tables and 1,000 partitions with 20 rows each, on four sites. Old and new ran alternately on a machine
with a load average of 60 to 170, five and three times.

| Step | Old | New |
|---|---|---|
| `start` | 10 to 15 s | 12 to 16 s |
| From there to the first match | 30 to 43 s | 34 to 45 s |
| 90 statements, from the last commit to a match | 31 to 40 s | 2.3 to 5.2 s |
| 100 partitions in one transaction, on the primary | 4.6 to 6.1 s | 1.4 to 1.7 s |
| The same, from its commit to a match | 38 to 46 s | 3.2 to 5.4 s |
| `cutover`, which now compares expressions before its pause | 0.9 to 1.5 s | 7.4 to 9.5 s |

The first match took 43 to 57 s until we corrected a row estimate of 6.6 million in the query for a table's functions
(1.0 ms against 0.27 ms for each read). What remains is spread evenly: about 10 s each for the restore, the copy's
transaction per table, and the deferred indexes.

## Assumptions checked in the source of 18.6

- `event_trigger.c`: databases, tablespaces, roles, parameter privileges and event triggers fire no event trigger.
- `evtcache.c`: triggers fire in name order.
- `sequence.c`: `setval` sets `currval`.
- `publicationcmds.c`: the publication lock; `REPLICA IDENTITY FULL` needs stored generated columns to be published and
  is invalid with a virtual one.

## Schemas that we did not write

We wrote ten schemas in the style of long-lived applications, and migrated them with changes during or after the copy,
repair off, a cutover and a comparison in SQL.

| Schema | Fault | Fix |
|---|---|---|
| An event trigger that alters each new table | Its statement was captured first, and the replicas stopped. | lagproof's trigger names sort first, and last for `sql_drop`. |
| An event trigger that logs DDL to a table | It fired for the fence's `ALTER SEQUENCE`, and every cutover aborted. | Every lagproof session has the replication role `replica`. |
| Implicit casts to `text` | `'x' \|\| 1` is then ambiguous; nothing started. | Explicit casts. |
| A cast from `text` to a composite type | Found by reading: the applier would use it instead of the input function. | Such values pass through `bpchar`. |
| A publication `FOR ALL TABLES` | It refused deletes from lagproof's tables without a key. | They have `REPLICA IDENTITY FULL`. |
| `USING ... current_setting('app.rate')` | The statement failed on the replicas. | The marker carries the setting. |
| A grant on a function of `postgres_fdw` 1.1 | Version 1.2 lacks it, so the restore on 18 failed. | The primary's version is installed. |
| A `regclass` key, and a renamed table | A false mismatch, and a scrub that never ended. | A small table is indexed again. |
| A unique index with another collation than its column | Found by reading: one key would match two rows. | It is not a usable key. |
| `SQL_ASCII` with Latin-1 bytes | The server refused to send them to a UTF8 session. | Such a session uses `SQL_ASCII`, and keys travel as bytes. |
| `ALTER SCHEMA RENAME` on 15, after a write to one of its tables | `pgoutput` kept the old schema name, and the replicas stopped for good. | The statement also creates and drops a publication, which resets that cache. Altering one of lagproof's would change its tables' fingerprints. |
| A schema or enum label renamed while a writer is open | PostgreSQL locks no table, so rows with the old name followed the statement in the log. The enum gave a mismatch. | The statement takes `SHARE` locks on the dependent tables. |
| `standard_conforming_strings = off` | Each `DROP` printed a warning about one of lagproof's patterns. | The trigger function sets it. |
| `GRANT` on a temporary table | It was replayed, failed and blocked cutover. The event trigger lists no object for a grant. | The names are read from the statement. |
| A new column of a domain with a volatile default | Each copy computed its own values; a mismatch. | The defaults of named domains count as part of the statement. |

## A replay that slowed down

The CPU time of a replayed statement grew from 18 to 67 ms over 2,500 statements. A backend never frees a compiled PL/pgSQL function,
and visits every cached plan at each catalog change. We created and dropped one function for each statement; keeping one and changing its owner
gave 17 to 25 ms. We had expected that to be all, but PL/pgSQL also compiles the fence's function once for each trigger, about 60 KB for each
dropped table. The applier therefore replaces its sessions after 200 statements.
Their memory then stayed at 60 MiB instead of reaching 277 MiB, but the CPU time still rose from 14 to 25 ms. We suspect the dead rows of
the catalogs, and have not profiled it.
