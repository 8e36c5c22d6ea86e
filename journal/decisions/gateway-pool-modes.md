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

`gateway-reset.md` replaces that wait, and covers the state that survives `DISCARD ALL`.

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

A later profile of session mode on one core (18,500 against PgBouncer's 20,900, medians of three) had 75% of the time in `sendto`, 43% in waking
the receiver alone, and 13% in user space, where no function exceeded 1%. Only removing all of the user-space time would reach 1x, so nothing was changed.

The first rewrite dropped the suspension of a queued handler, as a simplification, and started a worker for each wait. Transaction mode then had 6.4 to 6.6 on 32 cores and
lost to the goroutines (9.5 to 10.8). The suspension is back.

One cutover each, on the same loaded machine, without a client error:

| Sessions | Transactions/s | `prepare` | `hold` | Gateway's pause | Longest latency, `prepare` included |
|---|---|---|---|---|---|
| 32 | 2,000 | 0.5 s | 7 ms | 52 ms | 56 ms |
| 32, transaction mode | 2,000 | 0.7 s | 11 ms | 65 ms | 73 ms |
| 2,000, all channel checks in the hold | 1,000 | 10.5 s | 359 ms | 580 ms | 624 ms |
| 4,000, channels also checked every 100 ms before the hold (kept) | 1,000 | 14.4 s | 61 ms | 273 ms | 934 ms |

The preparation takes so long that nearly every session has run since its read, which the first version of the hold had not expected.

We assumed that a preparation above the driver's 30 s would abort the attempt. The first run with 9,000 sessions showed otherwise: the driver took
the timeout for an unreachable gateway and committed. Goroutine dumps had 2,000 sessions of one gateway waiting for a login after the pause.
The attempt now aborts, and the next one skips the sessions that have their connection. One shard, 2,000 transactions/s, load average 80 to 100:

| Driver | Command | Gateway's pause | Longest latency |
|---|---|---|---|
| Commits after the timeout (two runs) | 38 s, 40 s | 1.1 s, 1.6 s | 41 s, 67 s |
| Retries (kept; one run) | 60 s | 865 ms | 2.8 s |

The longest latency now begins around the release. Its cause was not profiled; every session that ran since its read replays its state then.

## Details omitted from the manual

### Authentication and TLS

Every client logs in with its own PostgreSQL role and password. Each login is also a login to the server, so connection
limits, `ALTER ROLE ... SET` and revocations apply at once.

| Situation | Method |
|---|---|
| The role has a SCRAM password, and lagproof's role can read `pg_authid` | SCRAM-SHA-256, with channel binding over TLS. The gateway never learns the password. |
| `pg_authid` is unreadable, as on managed services, or the role uses MD5 or LDAP | The client sends its password over TLS, and the server checks it. |
| As above, but the client and every server are on loopback TCP, and `pg_hba.conf` says `trust` | No password. |

- With SCRAM, a role needs the same verifier at every site. Cutover is refused while the target rejects a connected client,
  such as one that logged in with an older password. lagproof's own role is exempt, because the gateway has its password for each site.
- Clients that are not on loopback must use TLS (`gateway.require_tls`). `sslnegotiation=direct` is accepted. The default
  certificate is the node's, signed by `_ca.crt` in the secrets directory; `gateway.certificate_file` and `gateway.key_file`
  replace it. A changed certificate or password file applies to the next connection.
- Server connections use the TLS options of the copy's connection string.
- Client certificates, GSSAPI and replication connections are not supported.

### Transaction mode

With `gateway.pool_mode: transaction`, clients with the same role and startup parameters share server connections between
transactions. A connection runs `DISCARD ALL` at every change of client.

| State | In transaction mode |
|---|---|
| Startup parameters, `SET`, `set_config` in the client's own SQL, protocol-level prepared statements | They follow the session, also through a cutover or failover. |
| `LISTEN`, session advisory locks, SQL `PREPARE`, `WITH HOLD` cursors, temporary objects without `ON COMMIT DROP`, `LOAD`, `setseed`, `dblink_connect` | The statement fails with 0A000 before it runs. |
| `currval`, `lastval`, and any setting, lock or other state that a function or trigger creates | They are certain to last only until the end of the transaction. |

Use session mode if a function takes a session advisory lock.
An unassigned custom setting may read as `''` instead of `NULL`. The reset also drops the values that a sequence with `CACHE`
has reserved, so give an `integer` or `smallint` sequence `CACHE 1`; `check` names them.

Every three seconds the gateway repeats each distinct login, and ends the sessions whose login the server now refuses.

### Sizing

| Mode | Server connections of one gateway, for each endpoint of a shard | File descriptors for each client |
|---|---|---|
| `session` | One for each client. The target of a cutover needs as many, from the preparation on. | Two; three during a cutover |
| `transaction` | Up to twice `gateway.pool_size`, plus 13 for logins and preparations | One |

The gateway also keeps up to three connections of its own on each primary server, and one on each standby. In transaction mode it runs at most
`gateway.pool_size` concurrent transactions. A transaction occupies its connection for every round trip, so a gateway that is far from the
primary needs a larger pool.

The gateway runs one event loop per core. On a host that it shares, the environment variable `GOMAXPROCS` lowers their number,
which saves CPU time at low rates. A new CPU limit takes effect at the next start.

[configuration.md](../../docs/configuration.md) lists the `gateway` keys, [metrics.md](../../docs/metrics.md) its metrics, and
[benchmarks.md](../../docs/benchmarks.md) the comparison with PgBouncer (`make bench-gateway`).
`make regress REGRESS_TEST=Gateway REGRESS_DIRECTORY=...` compares PostgreSQL's regression suite through the gateway with a direct run.
