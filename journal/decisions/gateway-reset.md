# State that survives DISCARD ALL

## Problem

Transaction mode promised to leak nothing, but its manual said that a library's memory passes from one client to the next.
Trials on PostgreSQL 15 found more:

| State | After `DISCARD ALL` | Remedy |
|---|---|---|
| dblink's named connections, `isn_weak` | Kept, even if `CREATE EXTENSION` was rolled back | The backend is replaced |
| `setseed` in a view or function | The next client's `random()` is predictable | A new seed in the reset |
| The temporary schema | Empty, but in `current_schemas(true)` | The backend is replaced |
| Local buffers | The next client's `SET temp_buffers` fails | The backend is replaced |
| A custom setting | `''` instead of undefined | Names that a session has `SET` are part of its pool key |
| The process ID in `BackendKeyData` | It named the login's backend, so `pg_terminate_backend` on it ended another client | Bit 30 is set, so it names no process |
| `LOAD 'auto_explain'` | Loaded, with its settings reset | None. A loaded or preloaded library without a function in `pg_proc` is reachable only through settings. |

The gateway also missed `SET standard_conforming_strings = off` if the previous client had the same value, because the server
reports only changes. It then overlooked a `pg_advisory_lock` after `'\''`.
The first fix copied the value when the connection was released. That was too late, because the next statement can arrive
during the read of the settings; it is now copied after each response.

## Finding libraries

A language's handler is a C function, so `pg_proc.probin` covers languages and libraries. Only PostgreSQL 18 can list what a
backend has loaded. The figures are the server's CPU time for a reset, one setting and a key lookup: median and range of five
alternating runs of 16,000 transactions, with 1,000 functions and a load average of about 20 on 32 cores.

| Option | µs | What it misses |
|---|---|---|
| Read `pg_proc` with the login check, every 3 s | 142 (131-156) | Every use in the first 3 s, and an extension that was dropped or rolled back |
| The same, with a new seed | 156 (149-178) | The same |
| Read `pg_proc` in each reset, besides the counters below | 719 (676-808) | As the last option, except C functions that still exist. It grows with the number of functions. |
| Read it when the connection opens; compare its write counters in each reset | 204 (196-224) | Another backend's extension, until that backend reports its counters |
| The same, and compare `pg_extension` | 245 (222-265) | Until that report: another backend's C function outside an extension, or its extension that is already dropped |

The goal was a cost near zero, and **it is missed**: `DISCARD ALL` drops prepared statements, so the check is parsed and planned each time.
Removing the additions or the `temp_buffers` test gained nothing measurable (306 and 278 against 293 µs, on a busier machine).
Checking once in 100 ms would be nearly free, but leaks for that long. A sequence that an event trigger advances would be exact, but exists
only between `start` and `uninstall`.

Through the gateway (200 clients, four cores, load average 20 to 35) the noise exceeded the difference: 66.9, 23.6 and 47.4 thousand
transactions/s before, and 16.4, 29.4 and 46.4 after. Per CPU-second of the gateway: 17.8, 14.6 and 16.4 before, and 12.1, 15.0 and 15.1 after.

We first chose the last option, but a C function outside an extension then leaked in a test. The reset now compares a sum of hashes of
`probin` instead of `pg_extension`, so a backend changes client only while the database has the libraries that it had at the login. Its cost grows with the number
of functions. It misses only a library that another backend creates and drops within one client's use, before reporting its counters; no function can then reach that memory.

Three alternating runs on an idle machine, with 1,000 clients, show the cost of the whole check.

| | Without | With |
|---|---|---|
| Thousand transactions/s, gateway on 32 cores | 114, 108, 114 | 71, 60, 57 |
| Per CPU-second of the gateway, on one core | 16.0, 14.1, 15.7 | 12.3, 13.3, 13.2 |

We accept that, because the mode promises to leak nothing, and a key lookup is the worst case. Session mode is unchanged.

## When the check fails

| Option | Result |
|---|---|
| End the new client's session | One client's `CREATE FUNCTION` would end another's session |
| Wait for the check, or run it after each transaction | A round trip for each transaction |
| **Keep the client's bytes until the check is answered, and send them again on a new connection** | The server has skipped them, because no Sync precedes them |

This replaced the special cases for the previous client's `statement_timeout` and for `temp_buffers`. The failed check leaves one
error in the server's log. Any `CREATE FUNCTION` replaces each pooled connection once.

We assumed that `pg_my_temp_schema()` shows every use of a temporary table. After a rollback it is 0 again, and `SET temp_buffers` still
fails, so the check also tries that assignment.

A custom setting that `SET LOCAL` or a function defines still reads as `''` for later clients; no value passes. PostgreSQL cannot list such
names. Replacing the backend whenever a known name exists would cost a login for each transaction of a row-level security application,
and defining the names beforehand would break `current_setting(name, true)::boolean` where nobody assigns them.

## Literals of a moved prepared statement

[A later fix](../bugs/cutover-changes-prepared-date-literal.md) has replaced this decision.

A statement prepared as `date '01/02/2020'` under DMY and executed under MDY gave 1 February on a direct connection, and 2 January after
another session's `CREATE SCHEMA`. The gateway cannot see such invalidations, so replaying under the settings of `PREPARE` would
also change results, back to a value that the session had left. A move therefore counts as one invalidation.

We assumed that it already did. But PostgreSQL converts the literal at the next execution, and the move did so at once. After
`SET` to MDY, a cutover and `SET` back to DMY, it gave 2 January, which a direct connection never does. `DISCARD PLANS` now follows the
replay, and the `Describe` on the source.

`standard_conforming_strings` and `client_encoding` apply only once on a direct connection. A statement that they would change now fails
with 26000. Session mode does not track named statements, so it remembers only under which values the session has prepared a text with a
backslash, and fails all such statements if one value is not the current one.
