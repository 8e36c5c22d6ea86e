# Installation and schema transfer

## Locks on the source

`CREATE TRIGGER` needs `SHARE ROW EXCLUSIVE`, and every write queues behind a session that waits for it. One transaction
for all tables would hold the first table until it had the last, so each table gets its own, with a 50 ms lock timeout
and a pause of nine timeouts between attempts.

A short timeout alone never succeeds on a table that autovacuum is processing: `proc.c` cancels autovacuum only from the
deadlock check, after `deadlock_timeout`. Each attempt therefore first waits up to 3 s for `SHARE UPDATE EXCLUSIVE`,
which conflicts with no read or write.

## Which DDL the dump contains

The first plan was to skip markers whose xid is visible in `pg_dump`'s snapshot. An xid means nothing after a cutover, so
that test would have needed an epoch and an expiry. Instead each captured statement has a random token in
`lagproof.ddl_history`, which is read in the exported snapshot and restored with the schema. Replay skips a known token.
The same table lets a copy that fell off the log fetch the DDL that it missed.

The snapshot is not sufficient by itself. The header of `pg_dump.c` says that functions such as `pg_get_indexdef` see the
latest catalog. A dump is therefore repeated if an altering statement committed while it ran.

## Deferring indexes

| Option | Assessment |
|---|---|
| `--section=pre-data`, then `post-data` | The copy needs primary keys, which are post-data. Every foreign key would be validated with a full scan. The post-data script is stale after any DDL. Not built. |
| Filter the archive's table of contents | The same validation and staleness, and a `pg_restore` on every target. Not built. |
| **Restore everything into empty tables, then drop what must wait** | Chosen. One transaction, so a crash leaves nothing. Foreign keys are valid from the start and inactive under `session_replication_role = replica`; verification proves that the rows are the primary's. |

The dropped objects are rows of `lagproof.deferred_statement`, each deleted in the transaction that creates it again, so
the builds resume after a crash. Before a replayed statement that could invalidate their text, the affected table's
objects are created early. The first version missed a foreign key on another table whose referenced column was renamed;
the affected set now follows foreign keys.

A constraint that the application adds during the copy can fail on the incomplete rows, and is retried afterwards. A run
with continuous DDL during a throttled copy showed that the retry brought back foreign keys that the primary had since
dropped with `IF EXISTS`, and that cutover accepted them. Such a drop now cancels the retry, and an additional constraint,
trigger, policy, default or unique index on the target blocks cutover.

## Outside data

Each database was migrated to three targets with repair off. Up to 300 rows of every table were then deleted, inserted again
and updated, and the migration was cut over. After the copy and after the changes, an MD5 of each table's sorted rows, in
SQL, was equal on all four copies. Times are single runs on a busy machine, from the return of `start` to the first match.

| Database | Versions | Tables | Rows | First match | Refused by `check` |
|---|---|---|---|---|---|
| Regression suite 15.18 | 15 to 15 | 537 | 413,853 | 11 s | Large objects (excluded); 4 unlogged tables and 1 `ENABLE ALWAYS` trigger (remedies applied) |
| Regression suite 18.6 | 18 to 18 | 611 | 418,504 | 9 s | The same, and 22 tables with a virtual generated column and no key (all excluded) |
| Pagila 3.1.0 | 15 to 18 | 21 | 46,273 | not timed | Nothing |

The first run on 18 never finished its copy: `NOT NULL ... NOT VALID`, new in that version, rejected old rows. Those
constraints are deferred now. On 15, `pg_dump` of source and target differed only in the column order of three inheritance
children, which `check` now warns about.

## Audit with odd schemas

Each fault was reproduced with the binary or with two real servers before it was fixed.

| Fault | Fix |
|---|---|
| Two migrations of different databases on one server had the same slot names, a hash of the default shard and site names. Each dropped the other's slots; one reached log generation 46. | The hash includes the migration's identity. The database name would have kept the slot name predictable, but it changes with a connection string. |
| `GRANT ... ON PARAMETER` and a grant option on the database were lost. | Copied with the roles. |
| A membership between two roles that the target already had was lost, and cutover succeeded. | It blocks cutover if the group has privileges in this database. Granting it would open the target's other databases to that role. |
| `CREATE EVENT TRIGGER` and `REASSIGN OWNED` of a schema or type fire no event trigger, and the comparison ignored them. Without a superuser, so did default privileges and grant options. | Compared. |
| Without a superuser, an extension that was created beforehand could not be used outside `public`, and the script has `COMMENT ON EXTENSION` and `SET SESSION AUTHORIZATION`. | The script drops the comment, uses `SET ROLE`, and accepts an extension's schema. |
| After a volatile rewrite, the application's own publication repeated every row as an insert. A subscriber that does not get the truncation would stop on a duplicate key. | Such a table is repaired instead. |
| Under `FOR ALL TABLES`, a subscriber stopped on `lagproof.format`. | `check` refuses. PostgreSQL 15 to 18 cannot omit a table from such a publication, and lagproof's tables must be logged. |
| Byte 0x9d in a WIN1252 database stopped the stream, also after the row was corrected. | `check` searches for such bytes, and the error says how to resume. |

Two other answers to the unassigned byte were not built. Replacing the slot automatically can fence the primary and starts a
resync, for each such write. Sessions without conversion would serve only targets of the same encoding, and names outside
ASCII travel as UTF-8.

## Details omitted from the manual

### What is migrated

| Object | Behavior |
|---|---|
| Definitions, owners, grants and comments | As `pg_dump --schema-only` reproduces them. That puts the inherited columns of an inheritance child first, which blocks cutover until you accept it. An extension keeps its version if the target has that version. |
| Rows of any built-in or user-defined type | Copied, streamed and verified. Generated columns are computed by each copy, and checked against the primary. |
| `regclass`, `regproc` and similar values | Copied by name. A value that names a temporary or dropped object, or an overloaded function in a `regproc`, is a mismatch, or delays the initial copy, until you correct it on the primary. |
| Table without a usable key | `start` sets the replica identity to a unique index on `NOT NULL` columns, or else to `FULL`. A key is not usable if it is deferrable, has a generated column, has another collation than its column, is `WITHOUT OVERLAPS`, or includes an `hstore` or a domain over an enum. Duplicate rows are supported. |
| Triggers, event triggers, rules and foreign keys | Present on the replicas, but they act only on the primary. |
| Sequences | Set at cutover. |
| Materialized views | Refreshed after the initial copy, at each `REFRESH` on the primary, and after a repair of a table that they read. A refresh that is due or has failed blocks cutover. Their rows are outside the verdicts and can be newer than the primary's; a view that differs blocks cutover until it is refreshed or [accepted](../../docs/cutover.md#accepting-a-difference). |
| Roles | Created with passwords, attributes, memberships, settings and privileges on parameters. See [Roles](../../docs/schema-support.md#roles). |
| The database's owner, grants and settings | Copied, and later additions and removals follow on every copy. What you set on a target alone is kept. |
| A table's clustered index | The mark that `CLUSTER ON` or `CLUSTER ... USING` sets follows within 5 seconds and before cutover. Run `CLUSTER` on a copy to reorder its rows. |
| Foreign tables | Definition only. |
| Tablespaces | Not migrated. Every object goes to the target's default tablespace. |
| `ALTER ROLE ALL SET`, the database's connection limit | Not migrated, because they affect other databases and lagproof's own connections. A difference blocks cutover until you accept it. |
| Other publications, subscriptions, `postgresql.conf`, `pg_hba.conf`, comments on extensions, roles and the database | Not migrated. |

After a cutover to a newer version, the old source is a replica. Until `finish`, avoid syntax and values that only the
newer version accepts, such as `'infinity'::interval`.

### Encodings

A target has the source's encoding or UTF8.

| Source | Behavior |
|---|---|
| UTF8, LATIN1 and other encodings in which every byte is a character | Every value is migrated. |
| `SQL_ASCII` | A `SQL_ASCII` target gets every byte. On a UTF8 target, a value that is not UTF-8 delays the copy, or is a mismatch, until you correct it on the source. |
| WIN1252, EUC_JP and others with unassigned bytes | `check` searches the tables for such bytes, smallest first, for up to 30 seconds, and names the first row of each. One that it missed stops the copy until you correct it. One that is written later stops the stream: correct it, then drop the slot that the error names, and the replicas resynchronize. |

### Installation

`start` creates schema `lagproof`, 16 publications and 6 event triggers, and gives each table the trigger
`lagproof_fence`. Each table is prepared in its own transaction. A write queues behind an attempt for at most
`schema.lock_timeout` (50 ms) plus the few milliseconds of the transaction. A table with a long write transaction is tried
again until `schema.lock_retry_timeout` (1 minute); `start` then exits with status 3, names the table and its writers, and can be run again.
Autovacuum yields after `deadlock_timeout`, during which no write waits, unless it is preventing wraparound.

While `pg_dump` runs for a target, it holds `ACCESS SHARE` locks, for which `TRUNCATE` and most DDL wait.

Only lagproof's role, superusers and members of `pg_read_all_data` can read the tables of schema `lagproof`. Before `start`,
add `--exclude-schema=lagproof` to any `pg_dump` backup that runs as another role.
A dump includes each table's `lagproof_fence` trigger. Restoring it into a migrating database reports that the trigger
already exists; omit those entries with `pg_restore --use-list` if the restore must not report an error.
