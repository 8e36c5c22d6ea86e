# Running a table's functions

## Problem

Every session had only `pg_catalog` in `search_path` and lagproof's role. A function in a check constraint that called
another without a schema stopped the replica, and any table owner's function ran as a superuser.

We first took this for a problem of writes. It is not: the planner inlines the SQL functions of an index expression, so a
plain `SELECT` on the table fails too, and so does `CREATE INDEX` in `pg_dump`'s script.

## Options

| Option | Assessment |
|---|---|
| The application's schemas in every session's `search_path` | Changes the text of `regclass` values and type names, and lets any overload in `public` capture lagproof's own calls. Not built. |
| `ALTER FUNCTION ... SET search_path` on every copy | No change to any data path. But it alters the source, and a function that is no longer inlined stops matching the cached index expression in running sessions. Not built. |
| `SECURITY DEFINER` on the replicas' functions | Gives the owner's privileges to every reader of a read region, and must be undone in the cutover pause. Not built. |
| `SET LOCAL ROLE` around statements | Keeps `COPY`, but `RESET ROLE` undoes it. Not built. |
| A second login role | Safe by construction. It needs `pg_hba.conf` entries, and DDL replay needs a superuser in the same transaction. Not built. |
| **A temporary `SECURITY DEFINER` function of the owner** | Chosen, for tables with user code only. |

The function is temporary because a permanent one would block `DROP ROLE` on the source. It returns typed rows, so that
values are printed outside it, under the pinned `search_path`. The fastest of 60 inserts took 0.06 ms directly and
0.45 ms through it for one row, and 1.5 ms against 2.5 ms for 1,000 rows.

A reader asks for the table's functions in each read. The donor's definition comes from the target, whose indexes do not
exist yet, and a cached one misses an index that was added since.

The first query for a table's functions ran one recursion per table and took 1.66 s for 2,100 tables, mostly to reset
its hash table. It is one recursion for all tables now.

## What it does not prevent

PostgreSQL's own apply worker enters a security-restricted operation, which SQL cannot. A hostile function can leave a
prepared statement, a held cursor or a deferred trigger in the session. An owner can also add an index between the
question and the read, or choose `FORCE ROW LEVEL SECURITY`, under which it cannot read its own rows and lagproof keeps its
role. Closing the race would mean wrapping every table. We considered `ANALYZE` of a one-row table with a partial index as
a way into a restricted operation, and rejected it as too obscure. A role without superuser is the answer for untrusted owners.

## Tables that change after `start`

At first `check` refused a table whose functions would run as lagproof's role, but only warned once the migration had started, so
an owner could gain that role's privileges with `FORCE ROW LEVEL SECURITY`. Refusing the DDL would miss `ALTER ROLE`, and would
reject a transaction that grants the privilege in its next statement. `lagproof.choose_role`, through which every such call passes,
now raises an error instead. It reads the option from a table, because it also runs in the application's sessions, where a setting could be forged.

## Index builds

From version 17 on, `CREATE INDEX`, `ANALYZE` and `REFRESH` ignore the session's `search_path`, so only a clause on the
function helps. Every function gets one during the restore and the index builds. Afterwards it stays only on 17 and later,
and only if an index, statistics object or materialized view uses the function and its body appears to need it.

## Checks that are not immutable

A check that looks up another table failed during the copy, whose tables are incomplete, and `CHECK (expires_at > now())`
failed on old rows. Both are deferred now. A superuser marks them valid without a scan, as the rows are the primary's.

## Details omitted from the manual

### Functions in constraints, indexes and domains

A table has user code if a check constraint, index, domain, generated column, partition key or statistics object calls a
function that is not written in C. lagproof reads and writes such a table as its owner, and the function cannot reset
the role. Names need not be qualified. `search_path` holds the schemas of the table and its functions, those in the
settings of the database and its roles, `public`, those of extensions, and up to 20 others.

- Each statement on such a table costs about 0.4 ms more, and each row about 1 µs (the fastest of 60 inserts of 1 and of
  1,000 rows). Other tables pay nothing.
- A check constraint that calls such a function or depends on the clock or a setting is added after the initial copy, because rows that were
  valid once can fail it today. It stays `NOT VALID` on that target if they do, and blocks a cutover there until you
  correct the rows and validate it, or accept it by name.
- From version 17 on, PostgreSQL builds indexes and refreshes materialized views with none of your schemas in
  `search_path`. On such a target, a function that needs them gets a `SET search_path` clause and keeps it.
- If the owner lacks a privilege on the table, its types or its functions, or is subject to `FORCE ROW LEVEL SECURITY`, the
  functions run as lagproof's role. `check` refuses such a table unless `schema.allow_privileged_functions` is set.
- This is no sandbox, because the functions share lagproof's session. If you do not trust a table's owner with the
  privileges of lagproof's role, migrate [without a superuser](../../docs/schema-support.md#without-a-superuser).

A server error that can quote a row value, such as a function's `RAISE`, appears in logs and in `status` only with its
SQLSTATE and location. PostgreSQL's own log has the message.
