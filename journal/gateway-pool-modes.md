# One server connection for each client

This replaces the design of `gateway-session-state.md`.

## Problem

The gateway shared connections by default, and predicted from SQL text, function bodies and the catalog which transactions would
leave state behind. Each review found a case that it missed: a new trigger gave one tenant another's rows, five clients were granted one
advisory lock, and new logins ignored `pg_hba.conf`, connection limits and `ALTER ROLE ... SET`.

## Decision

Session mode is the default. Isolation then needs no knowledge of SQL. Transaction mode resets at every change of client.
The scanner that remains reads only a statement's own words, to refuse a feature, to collect setting names, or to decide when to read the settings.

The expectation that the package would shrink a lot was wrong: 8,588 lines became about 8,350. About 2,500 lines of prediction went, and
the move, the reset, `pg_hba.conf`, binary type IDs and the inspection took their place. The server choice, SCRAM and the event loop are unchanged.

## Moving a session

| Question | Options | Choice |
|---|---|---|
| When to read the state | Once in the pause: 3 ms for each of 9,000 sessions is 27 s of CPU time. Lazily: `LISTEN` would be late. | In `prepare`, and again only for sessions that have run since. The hold waits only for `pg_listening_channels()`; the rest overlaps the decision. |
| Prepared statements | Track every Parse message, or read `pg_prepared_statements` | Read. Only the unnamed statement is tracked, and the gateway's queries use a named one so as to spare it. |
| A statement that DDL invalidated | End the session; drop it; parse it again | Parsing again could change the result type under the client. It is described on the source first, and replaced by a statement that raises the error. |
| Advisory locks | `pg_locks` in each session | One shared read, because that view visits every backend. |
| The session's `statement_timeout` | | It applied to the gateway's read, and would have made the session unmovable. The read suspends it in a first statement. |
| The client's own epoch | PostgreSQL does not show the source of a custom setting | A flag for "assigned" was wrong after `BEGIN; SET ...; ROLLBACK`. The assigned constant is compared with the stamp. |
| Type IDs in binary values | | The server ignores them in parameters, so only results are rewritten. A `Describe` before each `Execute` gives the column types, only for a session that needs it. |

The old design replayed `PREPARE` under its original time zone. PostgreSQL itself parses again under the current settings after any
invalidation, so that went. So did the gradual rise of the pool's limit after a cutover, and the refusal of `EXPLAIN ANALYZE CREATE TABLE AS` on the primary
endpoint, which made the gateway differ from a direct connection.

## The reset of transaction mode

| Option | Result |
|---|---|
| Wait for `DISCARD ALL` | One more round trip at each change of client |
| Send it as a query ahead of the client's | If it fails, the client's statement runs with the previous client's state |
| **Send it in the extended protocol without Sync** | After an error the server skips everything up to the next Sync, even a simple query. No round trip. |

The previous client's `statement_timeout` could fail the reset and so end the next client's session. That case, and `temp_buffers`, wait for the reset and use another connection
if it fails. A prepared statement with result columns is described again before its `Bind`, which costs a round trip at each change of client.

A session advisory lock that a function takes is not refused. Finding it needs either the function's body or a query after every transaction.

## Cancelled commits

A retry of a cancelled `INSERT ... ON CONFLICT DO NOTHING` found its row, wrote nothing, was acknowledged and was lost in the failover.
The gateway now asks for the backend's wait event before it forwards a cancel request, and leaves a commit waiting. The row then stays locked, for every gateway.
After `pg_cancel_backend`, only the gateway that saw the warning withholds acknowledgements.

The old gateway forced `client_min_messages` and dropped notices, which `SHOW` could see. Now a session that names the level `error` has its writes
confirmed. A function that assigns it is covered only once the write has taken a second. A threshold of 100 ms would double the latency of every write through a distant gateway.

## Measurements

The machine had 32 cores and a load average of 85 to 170, so use only the ratios. Key lookups in the simple protocol, alternating runs of 2 or 3 s, and one run of
PgBouncer 1.18 in the same mode. The goroutine variant replaced package `socket` with `net.Conn` and blocking writes, for this measurement only.
Thousands of transactions per CPU-second:

| Mode | Cores | Event loop | A goroutine for each socket | PgBouncer |
|---|---|---|---|---|
| Session, 200 clients | 1 | 18.1, 18.5, 20.4 | 15.1, 13.2, 14.9 | 20.7 |
| | 32 | 19.9, 19.6, 21.8 | 15.8, 16.7, 17.0 | 21.8 |
| Transaction, 1,000 clients | 1 | 17.5, 20.3, 15.2 | 17.2, 14.6, 14.4 | 20.5 |
| | 32 | 18.1, 17.4, 17.0 | 11.0, 9.7, 10.9 | 27.4 |

The event loop still wins, so it stays. Session mode reaches about 0.9 of PgBouncer, and transaction mode 0.85 on one core and 0.64 on all. **The goal of 1x is missed.**
PgBouncer runs no reset in transaction mode. The previous gateway had 0.89 and 0.73 on an idle machine, and was not measured again. A session's two sockets share a loop; that was not measured by itself.

The first rewrite dropped the suspension of a queued handler, as a simplification, and started a worker for each wait. Transaction mode then had 6.4 to 6.6 on 32 cores and
lost to the goroutines (9.5 to 10.8). The suspension is back.

One cutover each, on the same loaded machine, without a client error:

| Sessions | Transactions/s | `prepare` | `hold` | Gateway's pause | Longest latency, `prepare` included |
|---|---|---|---|---|---|
| 32 | 2,000 | 0.5 s | 7 ms | 52 ms | 56 ms |
| 32, transaction mode | 2,000 | 0.7 s | 11 ms | 65 ms | 73 ms |
| 2,000, all channel checks in the hold | 1,000 | 10.5 s | 359 ms | 580 ms | 624 ms |
| 4,000, channels also checked every 100 ms before the hold (kept) | 1,000 | 14.4 s | 61 ms | 273 ms | 934 ms |

The preparation takes so long that nearly every session has run since its read, which the first version of the hold had not expected. 9,000 sessions were not run.
At this speed their preparation would exceed the driver's 30 s; the next attempt keeps the connections that are open.
