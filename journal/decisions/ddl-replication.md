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

`make regress REGRESS_TEST=Replayed` now runs the suite of 15.20 against a migration, and requires that no replica records a
failure. Its runs found:

| Cause | Result |
|---|---|
| A function or domain that uses a temporary table's row type | Such an object is local, and is dropped with `IF EXISTS`. |
| `DROP TABLE` of a table from `EXPLAIN ANALYZE` | Dropped with `IF EXISTS`. |
| `DROP TABLE a, b`, where a column of `b` has the row type of `a` | The previous fix caused this one: PostgreSQL lists that column as an original object, and we named it as a table. Four such statements made 16 more fail. |
| `REFRESH` of a materialized view from `EXPLAIN ANALYZE` | Skipped. The schema comparison names the view until it is dropped. |
| `ATTACH PARTITION` of the index of a failed concurrent build | Refused while it is invalid. After `REINDEX`, the marker carries its definition and the replica builds it. |
| That build then divided by zero, in a row that was already deleted | A plain build evaluates every row that some snapshot can see; the primary's concurrent build does not. After such an error the replica waits up to 30 s for older snapshots and tries once more. Always building concurrently would make each partial index wait for, and cancel, unrelated readers. |

The walsender's SQLSTATE 22P07 came from `rowtypes_alter` and `attribute_version`. They deliberately store composite values
of an outdated row type, which a `SELECT` on the primary rejects with the same error. No slot can pass such a value, so
the error now names the remedy, a resync. The test leaves out those two scripts, `encoding`, which stores invalid
bytes, and `subscription`. In the last run, each of three replicas replayed 10,984 statements without a failure.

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
Their memory then stayed at 60 MiB instead of reaching 277 MiB, but the CPU time still rose from 14 to 25 ms. The replica's slot keeps dead catalog rows
until the server logs its running transactions, so `catalog_xmin` lagged by up to 4,100 transactions, and 2,500 statements grew `pg_attribute`
to 1,050 pages. The agent now logs such a record after 50 statements. The last 500 statements then cost 1.09, 1.14 and 1.77 times as much as the
first, against 1.07, 1.66 and 1.79 before. The high ratios that we measured ourselves came from the runs with the least other load, so this is not
solved. The profile of a run without growth differed only in index scans that meet dead entries. A statement writes four versions of one row of
`pg_proc`, and a `DROP TABLE` rewrites `lagproof.position` with 5,200 buffer hits; fewer dead rows are the next thing to try.

## Generated names in another order

A replica first adopted only the names that it lacked, and paired objects by their columns. The independent check then blocked a cutover
with `CREATE TABLE (LIKE ... INCLUDING ALL)`: both copies had the same two names, on opposite indexes. We took it for an effect of the
initial copy. It is more general: PostgreSQL clones indexes in OID order, also for each new partition, and a dump restores them in name order.

Pairing by the definition's text alone would fail between versions that print an expression differently. So the replica pairs by the text first,
exchanging names where needed, and by columns for the rest. If the texts differ and the order does too, the schema comparison still names the indexes.

## Details omitted from the manual

### DDL during a migration

A statement reaches every copy at the same log position, with its role, `search_path` and formatting settings, and
with each setting that an `ALTER TABLE` reads through `current_setting`. A new
table is fenced and published in the transaction that creates it. DDL on a replica or an old primary fails with SQLSTATE
25006, like a write. These forms work, also during the initial copy:

- several statements in one transaction or one query string, mixed with DML and savepoints;
- statements in `DO` blocks, PL/pgSQL functions and event triggers, including `EXECUTE`;
- `CREATE INDEX`, `DROP INDEX` and `DETACH PARTITION` with `CONCURRENTLY`;
- `CREATE TABLE AS`, `SELECT INTO`, `SET LOGGED` and `CREATE EXTENSION`, whose rows lagproof reads and sends through the log;
- `ALTER EXTENSION ... UPDATE`. A replica runs the script, and then receives the primary's rows of each table that the script wrote;
- `REFRESH MATERIALIZED VIEW` in a function of any language, and `pg_repack`, whose work tables and trigger stay on the primary;
- `ADD COLUMN` with a constant or stable default. Existing rows get the primary's value of `now()` without being written,
  unless the default is a domain's or in an extension's script.

lagproof's triggers never insert, update or delete a row of your tables. Tablespace clauses and statements on publications are not
replayed. An index or constraint without a name gets the primary's generated name on every copy. On a target without a superuser,
a superuser's statement runs with the privileges of the roles that own the database's objects.

| Statement | Cost |
|---|---|
| A dropped column, or a change of a table's types or storage | The table is `pending` until it has been scrubbed again. |
| A rewrite with a volatile expression, such as adding a `serial` column or `DEFAULT gen_random_uuid()` | The rows are sent through the log, so the statement holds its lock longer, and `lagproof.marker` grows by up to their size until it is vacuumed. Under `SET lagproof.resend_rewritten_rows = off` they are not sent; the table is then a mismatch until `repair --from` the primary site. |
| An extension's script that writes a table | All rows of the table are sent in the same way, under a `SHARE` lock. |
| An index build, validation, rewrite or refresh | A replica runs it in log order, so its lag grows by that time. It builds an index without `CONCURRENTLY`. |
| A rename, drop or type change during the initial copy | The table's deferred indexes are built early. |
| Renaming an object that a `regclass` or similar value names | A table of up to 8 MB with such a column is scrubbed again whenever an object is created, renamed or dropped. In a larger one, the next scrub reports the renamed values as damage. |
| Renaming a schema or an enum label, or changing a composite type's attributes | The statement takes a `SHARE` lock on each dependent table, so it waits for their open writers and blocks new ones until it commits. |
| `CREATE TABLE` in more than 16 open transactions | The further ones wait. |

With 2,000 small tables and partitions on a local four-site cluster, on a busy machine, `start` took 12 to 16 s and the
first match 34 to 45 s more. A burst of 90 statements was replayed and verified 2.3 to 5.2 s after its last commit (three runs).

These fail on the primary, with a remedy:

- DDL other than `REFRESH` in a function that is not PL/pgSQL, and one `EXECUTE` string with two statements of the same kind;
- one statement that names both temporary and permanent objects, as in `CREATE TABLE (LIKE a_temporary_table)` or `USING pg_temp.convert(code)`;
- renaming a table to or from an excluded name, and `SET UNLOGGED`;
- `DROP INDEX CONCURRENTLY` of an index that lagproof made a replica identity, and `DROP NOT NULL` on one of its columns,
  for which PostgreSQL's own error has no hint. Run `ALTER TABLE ... REPLICA IDENTITY FULL` first;
- a trigger, rule, column or domain constraint that `check` would refuse.

Under `REPEATABLE READ` and `SERIALIZABLE`, a trigger reads the catalog as of the transaction's snapshot. Therefore:

| Statement | Result |
|---|---|
| DDL on a table that another transaction has created, altered or truncated since the snapshot | Fails with SQLSTATE 40001 where that matters to replication. Retry the transaction. |
| Renaming a schema or an enum label, changing a composite type's attributes, or an extension's script that writes an existing table | Fails. Run it under `READ COMMITTED`. |
| A rewrite with `USING` or a new column | Its rows are always sent through the log. |

An interrupted `DETACH PARTITION CONCURRENTLY` fires no event trigger. Each replica marks the partition as pending detach within
5 seconds and before cutover, so `FINALIZE` works on either side of a cutover.

These succeed on the primary and block cutover, naming the object:

- a new unlogged table or large object;
- a partition bound such as `now()`, or a default with the literal `'now'`, which each copy evaluates for itself;
- a change that fires no event trigger, such as `REASSIGN OWNED`, renaming a role, DDL on an event trigger, or a direct client's
  [`EXPLAIN ANALYZE CREATE TABLE AS`](../../docs/cutover.md#the-fence). Drop that table; statements that would publish it are refused;
- `REINDEX` of the invalid index that a failed `CREATE INDEX CONCURRENTLY` left, because no replica has that index. Drop it
  and create it again;
- a statement that fails on a replica, for example because an extension is not installed there. The stream continues, and the
  statement is kept in `lagproof.ddl_failure` there. Remove the cause and run `SELECT lagproof.retry_failed_ddl()`,
  or make the change by hand under `SET lagproof.bypass_fence = on` and delete the row.

A replica does stop, with an error in `status`, if later rows need a table or column that it lacks. Create it by hand in the
same way. Likewise, correct or delete a row of `lagproof.deferred_statement` that fails after the initial copy.
