# How the gateway proves a commit

## Problem

PostgreSQL reports success for an asynchronous commit, and for one whose wait for the standby was cancelled. So the gateway held the end
of every transaction, reads included, until a shared query showed that the standby had all flushed WAL. That took about three round trips
across a link, halved the throughput, and still missed asynchronous commits, whose WAL is not flushed.

## Options

- **Old:** the shared query (0a3eb2bc).
- **Proof:** a statement beside the commit makes it synchronous, and reads rely on a lease (96ae2437). Chosen.
- **Own connection:** the old check as a PL/pgSQL function, pipelined after every transaction (4f4f9eac).

`make bench-gateway BENCHMARK='Standby|DistantPrimary'`, session mode, 32 clients, PostgreSQL 15, a migration with a synchronous standby,
and no deferred check in the fence. These are single runs of 3 s on four shared cores of a loaded machine, so only large differences count.

| Processor time of proxy + server, µs | PgBouncer | Old | Proof | Own connection |
|---|---|---|---|---|
| Read, prepared | 19 + 35 | 60 + 68 | 25 + 39 | 25 + 82 |
| Read, simple | 26 + 67 | 84 + 105 | 23 + 52 | 33 + 123 |
| Write, prepared | 28 + 190 | 88 + 225 | 36 + 197 | 45 + 299 |
| Write, simple | 26 + 201 | 97 + 303 | 42 + 214 | 52 + 347 |
| `BEGIN`, write, `COMMIT` | 55 + 206 | 148 + 324 | 77 + 212 | 96 + 324 |

| Latency at a round trip of 40 ms, ms | Old | Proof | Own connection |
|---|---|---|---|
| Read | 110 | 42 | 43 |
| Write, prepared | 124 | 45 | 45 |
| Write, simple | 139 | 46 | 45 |
| `BEGIN`, write, `COMMIT` | 216 | 133 | 127 |

Both new designs remove the round trips. The check on the own connection doubles the server's time for a read, sleeps in steps of 1 ms,
and as built still misses asynchronous commits. Its one advantage is that a read never shows an unreplicated commit.

A simple-protocol autocommit write reached only 0.65 times PgBouncer's rate, because it waits for two commits.

With the compiled fence and 64 clients on four saturated cores, two comparisons with four PgBouncer processes gave 0.72 and 0.87 for prepared
reads, and 0.95 and 0.83 for prepared writes. The goal of 0.9 is not shown there. The gateway's profile for reads is 79% kernel time, and no
function of its own exceeds 1.1%. A write also pays for the guard and for decoding its message, which were not measured separately.
On 32 idle cores, three alternating runs at c277fe9f gave 1.03 (0.99-1.08) for reads and 1.03 (0.99-1.05) for writes, and 1.06 round trips a
statement. 63c854af gave 0.51, 0.96 and 3.17.

## What each part of the proof closes

Removing the message, the report, the lock or the forced flush each made a test in `commit_proof_test.go` fail.

| Way to lose an acknowledged write | Answer |
|---|---|
| `synchronous_commit` or `client_min_messages` changes late, or by a reload | The guard assigns both just before `Sync` or `COMMIT`. |
| A duplicate has a transaction ID but no WAL, so it does not wait | The guard writes a logical message. |
| A duplicate has no transaction ID, or fails with a class 23 or P0001 error | The old query, which now flushes the WAL first |
| A procedure, a string with `COMMIT`, a holdable cursor, a simple-protocol statement | The barrier: a synchronous commit after the batch. The standby receives WAL in order. |
| A deferred trigger runs after the guard | Any such trigger selects the barrier. Its creation waits for the gateways' locks. A statement that queued behind it is checked against the lease when its response arrives. |
| A `SELECT` writes through a view, an operator or a `STABLE` function | The fence's trigger sends an `INFO` message, which no setting hides. |
| `pg_restore --clean` drops the publications | The lease holds locks on them, and ends before it releases those. |

The prediction from the SQL text only selects what is pipelined. The responses decide what is accepted.

## Rejected without a measurement

- **A lease for writes too, with a delayed error.** A concurrent duplicate is acknowledged within the lease. The delay is kept, so that a
  client's own check by a plain read is right.
- **The command tag and a transaction ID as proof of WAL.** Temporary and unlogged tables, `INSTEAD OF` triggers and `txid_current()` break it.
- **`SET CONSTRAINTS ALL IMMEDIATE` before the guard.** Triggers that deferred triggers queue would fire earlier, and a trigger can defer
  them again. Before version 18 it also warns in a pipeline.
- **A holdable cursor as the guard.** It runs after the deferred triggers, but is planned each time and forbids `PREPARE TRANSACTION`.
- **Rewriting a simple query in the extended protocol, or appending the guard to it.** Either saves the second commit. The first hides the
  application's statement in `pg_stat_activity` while it waits, and the second changes `current_query()` for audit triggers.
- **A barrier after every possible write.** A polling `UPDATE` or a function that only sometimes writes would use a transaction ID each
  time. A simple-protocol `UPDATE` of no row does pay that.
- **A guard function in schema lagproof.** `uninstall` would fail the transactions that have it in flight.

## One commit for a simple-protocol write

The rewrite in the extended protocol, rejected above, was built later for a lone `INSERT`, `UPDATE`, `DELETE` or `MERGE`, which is what a driver in
autocommit mode sends. `current_query()` is unchanged, and the gateway holds `CommandComplete` until the commit. Its guard writes the message even
without a transaction ID, so an `UPDATE` of no row still takes one round trip.

Sixteen clients on five saturated cores of a machine with a load average of 150, alternating runs of 3 s:

| | Transactions/s | Server µs | Gateway µs |
|---|---|---|---|
| PgBouncer, one run | 13,900 | 146 | 32 |
| Barrier | 7,400, 6,900, 5,900 | 289, 333, 378 | 69, 78, 90 |
| Guard | 8,300, 8,200, 7,600 | 288, 280, 310 | 62, 61, 70 |

That is 12 to 29% more, where processor time is the limit and the commit is cheap. **The goal of 0.9 is not shown.** The extended protocol copies each plan, which gives back
part of the saved commit.

While such a commit waits for the standby, `pg_stat_activity` shows the guard. A second `Bind` of the statement after the guard would restore the text, but it can plan again, and
so run a function that undoes the guard. Instead a session's first write keeps the barrier, which costs it once and leaves one-off statements visible. One of our fault scripts
looks for its statement in that way.

Also considered: `BEGIN` and `COMMIT` around the unchanged message would log a second error for each failed statement.

## Wrong guesses

- The standby lease was first renewed whenever the gateway had connections. A test of a primary without its standby then failed, because it
  relies on an idle gateway having no lease. Renewal now begins with the first response.
- The first test of the forced flush passed without it, because the other sessions of that test flushed the WAL.

## What remains

- A plain read can show an unreplicated commit for up to 1 s. An application that takes such a read for the acknowledgement of a
  concurrent duplicate is exposed for that time. `SELECT ... FOR KEY SHARE` counts as a write.
- Outside a migration no trigger reports hidden writes, and without event triggers nothing waits for the lease.

A holdable cursor that a function declares by computed SQL also runs after the guard. That was first accepted as a limit, but a test
showed an acknowledgement without the standby in both protocols. The guard now proves nothing while the session has such a cursor.
