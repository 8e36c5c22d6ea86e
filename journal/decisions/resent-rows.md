# Rows that DDL stores without logical changes

## Problem

`CREATE TABLE AS`, `SET LOGGED`, an extension's script and a volatile rewrite store rows that the log does not carry. The
trigger used to copy them to a temporary table, unpublish and empty the table, and insert them again. Under REPEATABLE READ it
took a table that was created after the snapshot for an unpublished one, copied 0 of 1,000 rows, and truncated it. Every copy
then agreed, so the verdict was `match`. The reinsertion also failed on a `NOT VALID` check, the temporary table made
`PREPARE TRANSACTION` fail, and the application's own publications saw the inserts.

## Options

| Option | Assessment |
|---|---|
| Keep the reinsertion, and refuse it under a transaction snapshot | Leaves the other three faults, and any further wrong guess of the trigger deletes data. Not built. |
| `pg_logical_emit_message` | No dead rows, but every role may call it, so any client could forge rows. It also needs a new log store. Not built. |
| Replicas fetch the table as in an initial copy | The replica would report no position meanwhile. Not built. |
| Capture turns rows of a control table into inserts | A released log store would drop or misread them during an upgrade. Not built. |
| **Markers with record literals, which the applier expands** | Chosen. The trigger only reads. Log stores pass markers through, and a released applier stops at the DDL marker's version 2. |

A record literal uses each type's output function, as `pgoutput` does, and unlike JSON it keeps the bytes of a `SQL_ASCII`
database. The cost is dead TOAST rows in `lagproof.marker`. We did not time the new path against the old one.

A table with user code is read as its owner, through a function of that role. As a temporary function it still made `PREPARE
TRANSACTION` fail, so the trigger now creates it in schema `lagproof` and drops it again. Without a superuser it stays temporary.

## Isolation levels

A table that the statement created or rewrote is complete in any snapshot, because the transaction wrote every row. The catalog
is not. What each query of the triggers reads, and what covers it:

| Read | Risk under an older snapshot | Handling |
|---|---|---|
| `pg_publication`, `lagproof.excluded_table` | A snapshot from before the installation skipped the capture. | 40001 unless the event trigger is visible. |
| Fence, publication, key and columns of altered tables | Wrong replica identity, or a published table taken for a new one | An upsert into `lagproof.last_alteration`, which PostgreSQL fails with 40001. |
| `pg_class` | No row, or two after a concurrent `TRUNCATE` or `GRANT` | 40001 unless there is exactly one. |
| `pg_proc` and `pg_type`, to classify a rewrite | A new volatile function is missed. | The rows are always resent. |
| `pg_depend`, to lock dependent tables | A new table is missed. | Refused. |
| Rows of a table that an extension's script wrote | Newer rows are missed. | Refused. |
| `pg_roles` | A new role is missing at replay. | `to_regrole` reads the latest catalog; 40001 for a new author. |
| `pg_tablespace` | The clause of a new tablespace is kept. | The replay fails and blocks cutover. |
| The delete from `lagproof.marker` | Predicate locks between SERIALIZABLE transactions | It deletes by `ctid`. |

Failing every statement after any concurrent DDL would be simpler, but a periodic `REFRESH` would then fail all migrations of a
database whose default is SERIALIZABLE. Our first version missed `CREATE UNIQUE INDEX`, which holds only a `SHARE` lock.

## Extension scripts

The marker of `ALTER EXTENSION` follows the script's row changes, so a replica applied them and then ran the script. Emitting it first
does not help, because the script still repeats them, and the text of the script's own statements is not available. Markers now enclose the
changes, the applier skips them, and the written tables are resent, so `serial` and `now()` values are the primary's.

## Writes to system catalogs

| Write | Decision |
|---|---|
| `pg_attribute.attmissingval` | Removed. The replica adds the column with the primary's value as its default, and sets the real default in the same statement. This also works without a superuser, where every row was updated before. |
| `pg_constraint.convalidated` | Removed. `VALIDATE CONSTRAINT` runs as the owner, and a violated constraint stays `NOT VALID`, which blocks cutover by name. |
| `pg_class.relchecks`, twice | Kept. Dropping and adding the constraint would take an exclusive lock for each batch and cannot be done on one partition. A deferred trigger now fails the commit unless the count was restored. |

## Pending detach

Only `DETACH PARTITION CONCURRENTLY` sets `inhdetachpending`. A replica runs it while a second session holds a lock on the parent,
and lets it time out. A replayed detach of such a partition is run again with `FINALIZE`.
