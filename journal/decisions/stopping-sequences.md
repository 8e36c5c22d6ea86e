# Stopping sequences on the old primary

## Problem

`nextval` fires no trigger. A gateway that was paused across a cutover, and a call delayed on a stalled link, each got a
value from the old primary that the new one also handed out. No check in the gateway can close that: the call is already on its way.

## Options

| Option | Assessment |
|---|---|
| `REVOKE` on each sequence, or on `nextval` itself | Does not bind a superuser, which many applications are. The second needs a superuser and appears in dumps. |
| `default_transaction_read_only` | Open sessions keep their value unless it is set for the whole server, and `BEGIN READ WRITE` overrides it. |
| Terminate the old primary's sessions | New ones call `nextval` again, and readers are disconnected. |
| Hold a lock on each sequence | Callers hang instead of failing, and the lock ends with the session. |
| `setval` to the maximum | No catalog change, but not transactional: a crash between it and the commit of the saved values would destroy the primary's sequences. It misses cached values, `CYCLE` and `setval`. |
| Narrow the range around the current value | The value stays visible, but `setval(s, max(id))` is often within such a range. |
| Narrow the range to the last two values and exhaust it (chosen) | One mechanism for superusers, caches, `CYCLE` and `setval`, and transactional. It changes `pg_sequence`. |

The price of the choice: the schema comparison and the catalog version read the view `lagproof.sequence_definition`, and a former
primary must resume the sequences that a replayed statement alters, copies or calls. `ADD COLUMN ... DEFAULT nextval(...)`
is the case that is easy to forget.

## Keeping it out of the stall

`BenchmarkStopSequences`, two runs on a busy machine without event triggers: 345 and 349 µs to stop one sequence, 177 and 172 µs to
resume it. In the transaction that closes the fence, 100 sequences would add 35 ms to a stall of about 55 ms.

So the source reads the values as before and stops the sequences while the copies match. The vote compares the saved states with
those that it sent, and refuses if a client got between the two. A client that calls `nextval` in a loop would defeat every
attempt, so after one such refusal the agent stops first and reads afterwards.

The target of a rollback first resumed in step ready, not when it opened. Opening follows the decision, and one idle transaction that had
read `pg_sequences` would block `ALTER SEQUENCE` there and keep the new primary closed. We took the window for harmless; see below.

Resuming all of them there took 93 to 120 ms for 100 sequences (`BenchmarkCutoverStall -stall-sequences 100`, load average near 85), against 12 to 39 ms
for that step without them: the event triggers more than double the cost of each statement. So the preparation now restores the definitions and leaves
the sequences exhausted, and step ready only sets values. In the same runs the vote took 34 to 92 ms instead of 8 to 14: stopping 100 sequences does not fit into a match of 40 ms.

The independent check then polled `nextval` on the old primary during a rollback that aborted after step ready, and got three values that the
primary returned too. Once the definitions are restored early, the objection to opening is gone, because `setval` waits for no reader. Step ready now
only saves the source's states, and the opening sets them. That is not transactional, so a repeated opening leaves alone a sequence that is past its saved state.
An exhausted `CYCLE` sequence would wrap around, so it first still resumed in step ready. But its values may repeat only after a whole cycle.
It now stays narrowed until the opening. The preparation and step ready take its lock once, so a reader that would block the opening aborts the attempt
instead; only one that arrives after step ready can delay it. Restoring `CYCLE` after the opening would avoid that delay, but needs a third state in which `nextval` fails at the bound.

A repeated close request first read the exhausted values, in the design on paper. It now returns the first answer, and any read
substitutes the saved states.

At first, replicas that were never primary were not stopped, because we expected every cutover to pay for resuming; see below.

## Resuming only what a replayed statement uses

Replay first resumed and stopped every sequence around each statement whose tag matched `TABLE|SEQUENCE|EXTENSION|MATERIALIZED`. The table shows the
replay and commit of `CREATE TABLE t (id serial)`, three times in one new session on version 15. Both builds ran at the same time on a busy machine.

| Stopped sequences | Before, ms | Locked relations | After, ms | Locked relations |
|---|---|---|---|---|
| 1 | 126, 73, 62 | 88 | 113, 61, 52 | 89 |
| 1,000 | 975, 1,088, 833 | 1,087 | 83, 41, 42 | 89 |
| 10,000 | 8,630, 9,286, 9,091 | 10,087 | 67, 34, 52 | 89 |

The default lock table held those 10,087. Our first measurement added 3 s to every figure, because its connection had `jit` on, unlike an agent's.
The list of tags was also incomplete: a sequence of `CREATE SCHEMA ... CREATE SEQUENCE` kept running, and `refresh_stale_view` resumed nothing.

| Option | Assessment |
|---|---|
| Send the sequences that the primary's transaction has locked | `LIKE ... INCLUDING IDENTITY` locks none, a rename changes the name, and released markers have no list. Not built. |
| Resume the sequences of the tables that the statement names | Misses a call in a function or in an extension's script. Not built. |
| **Run the statement, read the replica's own locks, and repeat it with those sequences resumed** | Chosen. `nextval`, `setval` and `ALTER SEQUENCE` lock for the top-level transaction, so the evidence outlasts the rollback. |

A call fails at its first row, and the marker already names an altered identity, so the repeated work is small. The exceptions are `SET LOGGED` and
a materialized view that selects from a sequence, which run twice, and an extension's script, which restarts for each old sequence that it calls.
A materialized view of the catalog `pg_sequence` takes no such lock, and stores the narrowed definitions.

Locks do not show which statement took them. With a stop after each statement, a transaction that creates n serial columns would resume n²/2
sequences. A deferred trigger therefore stops them once, at the commit.

## Stopping the sequences of every replica

On a replica that had never been the primary, a direct client got values that the primary had also handed out.

| Option | Assessment |
|---|---|
| Narrow every sequence | Refuses `setval` too, but every schema dump of a replica is wrong, and each cutover must first widen them. Not built. |
| `setval` to the final value | Waits for no reader, but is not transactional, misses cached values, and a crash restarts an unlogged sequence. Not built. |
| **`RESTART` at the final value, then `setval`; narrow only `CYCLE`** | Chosen. It is the state that a rollback's preparation already produced. |

`schema.Finish` stops them before a new or adopted copy streams, replay stops later ones, and the agent's loop those of an upgraded copy, 200 per
transaction. We feared that a released verifier would report a narrowed `CYCLE` sequence; the upgrade tests now have some, and it does not.

The design needed these additions:

- The loop could stop a sequence between a replay's resume and its `ALTER SEQUENCE`, and save an outdated definition. An advisory lock separates the two.
- The loop could stop the sequences again during an uninstallation. It now requires the publications, which are dropped first.
- A promotion resumed every sequence in step ready, where one idle reader of `pg_sequences` would now block it. It stages them, as a cutover does.
- An adopted dump of a replica has final values, which a promotion would keep. Such a value is saved as the start value.
- The opening keeps a value past the staged one, which a client's `setval` can have left. The preparation exhausts the sequences again.

| First cutover, on a busy machine | Before | After |
|---|---|---|
| Longest write with 100 additional sequences, alternating runs of `BenchmarkCutoverStall`, ms | 111, 59, 124 | 104, 123, 89 |
| Pause with 10,000 sequences, both builds at the same time, s | 4.4, 5.9, 4.7, 4.9 | 5.9, 5.6, 4.7, 5.3 |
| Step open in the last three of those, ms | 43, 61, 34 | 264, 185, 193 |
| Step ready in the same runs, ms | 189, 157, 135 | 113, 135, 137 |
| Emergency SQL on a replica with 10,000 sequences, one run, s | 0.2 | 2.0 |

So the pause grows by about 15 µs per sequence, while stopping the source's takes 450 µs each. The default lock table sufficed in every run.

## Details omitted from the manual

### Sequences

No trigger fires for `nextval` or `setval`, so the source stops its sequences before it votes: it saves each one in
`lagproof.stopped_sequence`, narrows its range to the last two values and exhausts it. `nextval` then fails with SQLSTATE 2200H for
every role, also in a session that has cached values, and `setval` of any other value fails with 22003. They stay stopped while the copy is a
replica. An abort, a rollback, the emergency SQL and `uninstall --unfence-old-primary` restore them.

Stopping takes up to 1 ms per sequence and overlaps the steps match and ready, so only the remainder lengthens the
stall, as part of `vote`. An attempt aborts if a direct client uses a sequence in that time, and the next attempt stops the sequences
before it reads them. A rollback restores the definitions in its preparation, from when on `setval` is no longer refused.

A replica first stopped the sequences of excluded tables too, which made their inserts fail although the fence permits them. Those now keep running.
