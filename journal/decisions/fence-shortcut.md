# The fence's shortcut

## Problem

With a synchronous standby, a direct one-row transaction cost the source 2.67 times its processor time without lagproof.
The goal is 1.2 times, of which capture needs about 5 µs. The trigger read two or three sequences in each statement, each
under an exclusive buffer lock, and queued a deferred trigger in each transaction.

## What each part costs

Processor time of a backend for a one-row `UPDATE` without a standby, in µs above the 41 to 42 of a table without a trigger.
Sixteen backends ran the variants in random order, as a role that does not own the function. Two runs each.

| Trigger function | PostgreSQL 15 | 18 |
|---|---|---|
| Empty | 4.3, 4.0 | 3.3, 2.6 |
| Tests the epoch setting | 5.5, 5.7 | 4.3, 4.3 |
| Also tests `synchronous_commit`, in one expression (**chosen**) | 6.2, 6.3 | 6.3, 5.5 |
| The same with `IF` and a second expression | 6.5, 6.3 | 5.8, 5.0 |
| The chosen one as `SECURITY DEFINER` | 8.5, 8.7 | 6.0, 6.0 |
| With `IF` and a comparison of `now()` | 6.9, 7.3 | 6.2, 6.0 |
| With `IF` and one sequence read | 8.4, 8.5 | 7.5, 7.4 |
| With `IF` and a setting that holds the time of the session's last recorded write | 9.7, 9.8 | 9.8, 9.7 |
| The least deferred trigger: `SECURITY DEFINER`, one insert, no delete, no subtransaction | 23.5, 24.1 | 19.7, 19.2 |

So two thirds of the chosen cost is PL/pgSQL's empty call. `SECURITY DEFINER` probably costs more on 15 because each change
of user makes it recompute the search path. We first used `IF`, but a session outside the shortcut then kept two plans for each table
(`source-cost.md` has that cost).

`BenchmarkUpdateTransaction` measures the product with a synchronous standby, where the transaction takes 86 µs on 15 and 92 on 18:

| Added µs | 15 | 18 |
|---|---|---|
| Shortcut, no epoch | 10.8, 9.7 | 11.2, 11.7 |
| Shortcut, with an epoch | 10.5, 9.9 | 12.6, 11.4 |
| Shortcut, a gateway's session with write reports | 11.4, 11.6 | 13.6, 13.2 |
| Shortcut, `synchronous_commit = off`, which it raises | 26.4, 25.6 | 29.4, 29.1 |
| Sequences, no deferred trigger | 38.0, 37.1 | 39.8, 38.7 |
| Sequences and the deferred trigger, as in 63c854af | 182, 178 | 183, 182 |

Dropping the deferred trigger gains 143 µs by itself, and the shortcut another 27.

## The deferred trigger is off by default

Even its least form, which would leak a row in each transaction, adds 14 to 18 µs, or a third of the transaction. It only
guards a direct client that itself lowers `synchronous_commit` between its last write and its commit, and that client gets the
same commit without lagproof. It is now `schema.guard_direct_commits`. A session that a revocation could not terminate always keeps it.

## How the fence closes

| Design | Assessment |
|---|---|
| Replace the function with one that refuses, drain, then emit the final marker | Not built. A close that times out has refused writes, a transaction with a first write can fail at its second, and a crash between the steps leaves a closed trigger on an open fence. |
| The shortcut only admits, and falls back to the sequences (**chosen**) | Removing it changes no answer. The close is still one transaction that queues writers. A crash, failover, upgrade or absent agent leaves at worst a slower fence. |
| A lock without a read, through `currval` | Not built. It fails after `DISCARD SEQUENCES`, and takes a fast-path lock slot. |

We first removed the shortcut when an attempt begins to prepare, to keep the drain out of the pause. The application would then
pay 38 µs for up to 30 s, and 9,000 sessions would plan twice. Sessions of the gateways are held anyway, so the close now does it.

The drain reads `pg_locks`, and waits only for the transactions that it listed first. Facts from PostgreSQL's source, 15 and 18:

- A backend processes invalidations when it gets a relation lock that it did not hold. So a transaction that holds a table's
  write lock must be awaited even if it has not written.
- `PREPARE TRANSACTION` keeps the virtual ID, and moves the locks before it clears the backend's.
- A commit is visible (`ProcArrayEndTransaction`) before its invalidations are sent (`AtEOXact_Inval`). We first relied on
  the lock of the fence's row, which a close gets as soon as the commit is visible. It now also takes the function's object
  lock, which is released after the messages.

The model in `internal/cutover/protocol/shortcut_model_test.go` has 62,440 states and no commit after a close. It finds each of
seven planted departures from the order. `TestNoWriteCommitsAfterACloseUnderLoad` runs the order against real servers.

## Finding direct writers

Recording the latest write without an epoch needs shared state or a clock, at 2 to 4 µs in each statement.

| Option | Assessment |
|---|---|
| Record only during a window before each cutover | Adds 5 s to every cutover, and `status` could not name the writer. |
| Record when a plan is made, and invalidate the plans every 2 s | By arithmetic, a core or more at 9,000 sessions. |
| The first session to plan records for all | After a quiet night, every session would record. |
| All sessions record until there are hundreds of writes a second; then one process group in 256 does (**chosen**) | Nothing in the other sessions' statements. While a group is chosen the writer counts as present, so none is missed. |

## Limits

- The shortcut runs as the client. If `PUBLIC` loses `USAGE` on schema `lagproof`, writes fail until the agent's next refresh.
- Whether a session can be terminated is evaluated at plan time, so a change of privileges takes effect up to a second later.
- `setval` on the fence's sequences reaches the shortcut only at that refresh.
