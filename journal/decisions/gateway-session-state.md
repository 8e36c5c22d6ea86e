# Gateway: session state under transaction pooling

This design was replaced; see `gateway-pool-modes.md`.

## Problem

9,000 clients share a few dozen server connections, and at cutover every one of those connections is replaced.
A setting that stays behind reaches another client (`SET app.tenant` with row-level security is a data leak), and one
that is dropped changes answers. PostgreSQL reports changes to only about 15 settings.

## Options

| Option | Result |
|---|---|
| Track `ParameterStatus` only | Loses `search_path` (before 18), roles and custom settings without an error. |
| Pin a session at its first `SET` | Most drivers send a `SET` when they connect, so every client is pinned and none survives a cutover. |
| Record `SET` statements and replay them | Needs PostgreSQL's rules for savepoints, failed transactions and `RESET` reimplemented, and misses `set_config`. |
| Use command tags | `SELECT set_config(...)`, `SELECT pg_advisory_lock(...)` and triggers have ordinary tags. |
| Read the state back after every transaction | Exact for listed settings, but the query scans `pg_settings` and `pg_locks`, and costs many times a key lookup. Custom settings are still invisible: `pg_settings` omits them. |
| **Scan tokens for what may change state, then read the state back** | Chosen. The scan may err only towards a needless query; the server decides what the state is. |

The scan also supplies the names of custom settings. Function bodies are scanned once per catalog change, and their
effects are propagated to callers, views and tables with triggers, so `SELECT set_tenant(1)` is covered. What remains
invisible is listed in docs/gateway.md.

## Smaller decisions

- **Startup parameters are part of the pool key**, not replayed with `SET`. Otherwise `RESET ALL` would return to the
  server's default instead of the client's startup value. `application_name` is the exception, because one name per
  terminal would mean one pool per terminal.
- **The epoch is a startup option** for the same reason: `DISCARD ALL` cannot remove it, and a client's own option
  follows it and wins without any parsing. A client that runs `SET lagproof.epoch = 1` during epoch 1 looks the same on
  the server as one that did not. Stamping `+1` would distinguish them, but `SHOW` would print that; the SQL text decides.
- **Three pools per route.** pgbench prepares synchronously on a thread whose other connections have open transactions,
  so a queued `Parse` would deadlock a full or held pool; logins and preparation have two connections of their own. The
  holder of an advisory lock would queue behind the transactions that wait for that lock; pinned sessions have their own gate.
- **A shared prepared statement is parsed again** on a connection where it is older than the client's `Parse`. Otherwise
  a client that prepares again after `ALTER TABLE` keeps getting "cached plan must not change result type".
- **SCRAM pass-through.** Relaying the exchange to the server would not reveal the key that later connections need. The
  gateway verifies against `pg_authid` and recovers the client key from the proof. Where `pg_authid` is unreadable it
  asks for the password over TLS. Its own SCRAM code exists because pgconn cannot log in with a client key.

## What the differential test found

`TestRandomPipelinesGetTheSameResponsesAsFromPostgreSQL` sends the same random pipelines to PostgreSQL and through a
one-connection pool, and compares every response. It failed at step 8 of the first run: a simple query destroys the
unnamed statement on the server, which the gateway had recorded only for the client. Reading that code again showed two
more faults. A `Parse` that is skipped after an error leaves the old unnamed statement, but one that fails destroys it.
And when an injected `Parse` is skipped, a later batch of the same pipeline must not rely on it; such a batch now waits
for the earlier one.

It later failed in about half of its runs at step 771. The first guess was a race between the two goroutines. The cause
was map iteration order: eviction sometimes chose the unnamed statement, and that `Close` made the batch look as if it had
replaced the unnamed statement itself, so it did not wait.

## Found by review

- A statement that is parsed again after `ALTER TABLE` can have other column types than the client knows, and pgx and JDBC
  would decode the binary rows wrongly with no error. PostgreSQL itself raises 0A000. The gateway now describes each
  statement that it parses and raises the same error. That costs one round trip per cache miss of a statement with rows.
- Two servers that were set up separately have different salts for `postgres`, so a recovered client key fails at the
  target. lagproof's own role now uses each copy's password, and any other role that the target rejects refuses the cutover.

## State that no token reveals

The first version listed dynamic SQL, C functions, operators, foreign key actions and partitions as limits. Writing a test
for each found more leaks that the list did not have: a view or policy that calls a built-in function directly
(`pg_depend` omits those), SQL's `EXECUTE` of a prepared `set_config`, a renamed table, `lastval` inside a function, and
a `dblink` connection that returned to the pool after `DISCARD ALL`.

| Option for code that the gateway cannot read | Result |
|---|---|
| Pin the session | Exact, but one audit trigger with dynamic SQL would pin every client, and end them all at cutover. |
| `DISCARD ALL` after the transaction | No leak, but the state vanishes silently. |
| **Read the state back, with guessed names for custom settings, and `RESET ALL` before the next transaction** | Chosen. Only a custom setting that appears in no statement, parameter, function, view or policy is lost. |

- `EXECUTE format('... %I ...')` can only name existing objects, so it costs nothing while no object changes state.
- Always sending `DISCARD SEQUENCES` would make the first `lastval` exact. It would also drop a sequence's cached
  values at every handoff, and exhaust an `integer` key with `CACHE 1000` a thousand times sooner.
- Deparsing views would wait for table locks, so calls of built-in functions are read from the stored node trees. With
  10,000 tables, a regular expression with captures took 1.2 s of a 2.1 s query; splitting strings cut it to 1.2 s in all.
  That was too near the monitor's 4 s timeout, so the catalog has its own connection. Its fingerprint takes 65-85 ms there, so
  routine checks spend at most a twentieth of the time on it.
- The new test found that a statement was scanned before the previous transaction's DDL had refreshed the catalog.
- Refreshing after every DDL statement cost 233 ms each with 2,000 tables. Only DDL that names a function, or an object with
  an effect, now waits for it.

## Type IDs

Ending every session that has seen a user-defined type would turn each cutover into errors for any application with an
enum. Equal IDs at every site need `pg_upgrade`'s server mode. So the gateway translates IDs by type name in `Parse`,
`ParameterDescription` and `RowDescription`. It cannot translate the results of catalog queries, so a second one ends the
session. The tests create the types in a different order on two servers, so that a stale ID names another type instead of none.

The first translation remembered a route for each described ID, so that a session could still read `pg_type` for the first time after a
cutover. A review showed that this corrupts writes: a later description reused a cached ID for another domain, and 1.2345 was stored as 1.
A session now has one set of IDs, and that first read ends it with 57P01.

## Found by a second review

Each fault was reproduced on a real server before its fix.

| Fault | Fix |
|---|---|
| A gateway's first `currval('b')` returned another client's value if the transaction had used sequence `a`, or `setval`. | The check ahead of the statement now evaluates the argument, and keeps the state only if the transaction has locked that sequence. |
| The first `lastval` of a pinned session failed, even with `lagproof.keep_connection`. | A connection loses its sequence state when a session first keeps it. |
| After `SET LOCAL TIME ZONE`, a `Parse` replaced the shared statement, and another client's `timestamptz` literal was nine hours off. | Such a statement gets a name of the session. That happens at any use, since the server may parse it again after an invalidation. |
| With `client_min_messages = error`, a commit whose synchronous wait was cancelled was acknowledged: the gateway looked for the warning. | After a cancel request, a successful response waits for a synchronous commit on another connection. |
| `'load'` or `'Reset failed.'` in a function pinned every caller, and ended it at cutover. | A string has hidden state only in code that executes strings, and never in `RAISE`. |
| A gateway without connections made no checks, so its first transactions used a catalog of any age and leaked a setting. | A new connection waits for a changed catalog that is older than 2 s. |
| With `standard_conforming_strings = off`, `'it\'s'` hid the rest of the query. | Text with `\'` is scanned in both syntaxes. |
| One function with Latin-1 bytes in a `SQL_ASCII` database blocked every login. | The gateway's own connections accept any bytes, like lagproof's others. |

A differential test against a direct connection, with random protocol messages and drivers' set-up, found three more:

| Fault | Fix |
|---|---|
| SQL `PREPARE` was repeated under the session's latest settings. After `SET TIME ZONE` a literal was nine hours off, and after `RESET search_path` the session ended. | Each statement keeps the parsing settings and the role of its transaction. |
| After `SET client_encoding`, the statement's text was sent in the previous encoding. | That assignment reads the statements again. |
| `SET temp_buffers` failed after another client's temporary table. | After an endpoint's first assignment, a connection with a temporary schema is closed when it would change sessions. Doing so always would cost a login for each `ON COMMIT DROP` transaction. |

Two other fixes for `currval` were rejected. Discarding the state at every handoff exhausts cached sequences, as above. Discarding
it at every first call fails `BEGIN; INSERT; SELECT currval(...)`, which is correct SQL, once after each start of a gateway.

## Cached sequences

Discarding sequence state before all unreadable code has a cost that an audit measured: 2,000 `nextval` calls from 50 clients used 1,992,000 values of a
`CACHE 1000` sequence. PostgreSQL cannot clear `currval` and keep the cache. Skipping the discard for such databases would bring back a silent wrong value, while
the discard costs gaps, and a loud error if a 32-bit range runs out. It stays, and `check` names the cached sequences with such a range.

## Functions that change while the gateway runs

The catalog is read once a second, so a function that another connection had just created or replaced could set state
unseen. Reproducing it showed that the documented limit was too mild: the state then stayed on the pooled connection for
as long as that lived. The figures are medians of 3,000 statements of one client in three runs, on a loaded machine,
where a key lookup took 139-155 µs with its round trip.

| Option | Result |
|---|---|
| Reset everything at each handoff | Removes every leak of listed state. Seven statements in the lookup's own message added 0-25 µs (8-20 µs at the 5th percentile). That is a lower bound: they must commit apart from the client's transaction, and each session's settings must be assigned again. The owner would lose its setting or advisory lock with no error, and cached sequence values would be dropped at every handoff. |
| Compare the whole catalog's fingerprint after each transaction | Exact. It added 94-133 µs with one table, and takes 65-85 ms with 10,000. |
| Share that comparison among the connections that wait for it | The same 65-85 ms between two transactions of a connection. Not built. |
| An event trigger that sends `NOTIFY` | Free, but exists only while a migration runs, forbids `PREPARE TRANSACTION`, and PostgreSQL signals after the change is visible. Not built. |
| An event trigger that waits for every gateway | Exact and free, but a partitioned gateway would block DDL. It too needs a running migration. Not built. |
| **Compare `xmin` of the functions that the transaction may have called** | Chosen. Exact for created and replaced functions, and free for other transactions. |

The first version sent the comparison as a simple query, and settled on a goroutine. With 9,000 clients that call a function
for one key lookup, the gateway's rate per CPU-second on one core fell from 23,500-31,400 to 16,400-17,800, and the throughput
on eight shared cores to about a third. It is now a prepared statement with a generic plan, sent in the same write as an
autocommit statement. One client's call then takes 34-42 µs longer than its `SELECT 1`, against 0-8 µs on a direct connection.
The gateway's own cost hardly changed (15,800-19,900 per CPU-second), because the second response is one more read and wakeup.

A trigger counts only for statements with a writing keyword, or each read of a table with an `updated_at` trigger would pay.

**Not solved:** DDL that attaches code to a table or view, since the statement then names no function. Closing it means the
cost above, about a third of the gateway's rate, for every transaction. A refresh that finds a new effect now replaces the pooled
connections, so this leak ends with the refresh.

Plain key lookups on one core, old and new build at the same time on the same cores: the new one had 0.96, 0.86, 1.10 and 1.03
of the old rate per CPU-second. Alternating runs on that loaded machine spread over 22,200-33,100 (old) and 20,900-29,600 (new),
so a difference below a tenth would not show.

## Sequence state and unknown code

The gateway searched a transaction's text for `currval` and `lastval`, which missed SQL from a table. That search is gone: all
unknown code now counts as such a call. Letting it switch on the discard at every handoff, as a visible call does, was rejected:
one audit trigger would cost every transaction a round trip and its cached sequence values. So it guards only its own
transaction, until PostgreSQL's error 55000 shows that some code does read the state. The test also found
`EXECUTE format('SELECT %I()', name)`, which counted as harmless although it can call a built-in function.

## The warning of a cancelled commit

`pg_cancel_backend` does not pass through the gateway, so only PostgreSQL's warning reveals it, and `client_min_messages = error`
suppresses that.

| Option | Result |
|---|---|
| Confirm every commit of such a session on another connection | A login and a second synchronous commit for each transaction. Reads would fail while the standby is down, since a command tag does not show that nothing was written. |
| `SET LOCAL` ahead of each commit | A simple query that commits by itself has no position for it. |
| **Lower the level on the server, and drop the notices in the gateway** | Chosen. One `SET` when the connection's state changes. |

A statement that names the setting gets the session's value back first, and its transaction falls back to the first option. The
server's level is `info`, which nobody uses: after a rollback, `warning` could not be told from the client's own assignment.

## The sequence guard and the snapshot

The guard is a `DO` block, and every statement that can discard sequence state takes the transaction's snapshot. Once all unknown
code was guarded, `LOCK` of a table with a dynamic-SQL trigger got one too. In `REPEATABLE READ` the transaction then missed the
rows of the writer for which the lock had waited, and `SET TRANSACTION` failed with 25001. Such statements run no object's code,
so their names no longer count. A query string that continues with unknown code runs unguarded and switches on the discard at
each handoff. Ending the session instead would refuse `LOCK t; UPDATE t`, which is correct at every isolation level.

## Details omitted from the manual

### Sessions at a cutover

Before the pause, the gateway opens a connection to the target for each session, and recreates the session's state there.
It repeats that for the sessions that have run a transaction since.

| State | At a cutover |
|---|---|
| Settings, `SET ROLE`, `SET SESSION AUTHORIZATION` | They move. If the target refuses a value, the session ends with 57P01. |
| Prepared statements: named, unnamed, SQL `PREPARE` | They are parsed again under the current settings. One that DDL has invalidated fails when it is executed. |
| `LISTEN` | It is active on the target before the first write, so no notification is lost. A gateway that missed the cutover ends the session with 57P01. |
| Temporary objects, session advisory locks, `WITH HOLD` cursors, `LOAD`, `setseed`, `dblink_connect` | The session ends with 57P01, and the error names the state. |
| `currval` and `lastval` | They fail with 55000 until the session's next `nextval`. |

`lagproof cutover --dry-run` asks every session and names those that would end. `lagproof status` names those that hold an advisory lock or
whose own SQL created such state, and those that the last dry run found. Neither blocks the cutover.

PostgreSQL cannot list custom settings such as `app.tenant`. The gateway moves those whose names occur in the session's SQL, in a
function, view, policy or default, or in `gateway.custom_settings`. Both commands show that list. Add any name that your code computes.

The gateway cannot see a library's private memory, such as PL/Python's `GD`, nor a call of `setseed` or `dblink_connect` inside a
function. A session loses that state at a cutover.

### User-defined types

Object IDs of enums, domains and composite types differ between sites, and drivers cache them. A session keeps the IDs
that it learned: after a cutover the gateway translates them in statements, in result descriptions and inside binary arrays and
composite values. If a session that learned such an ID before the cutover reads `pg_type` or uses `regtype` afterwards, the answer would
contradict its cache, so it ends with 57P01 and must reconnect. A new connection sees the new IDs. An application that shares one
type cache between connections must reload it.
