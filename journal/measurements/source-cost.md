# The cost of the fence and of decoding

## The trigger

The applier's statements evaluated both of the primary's conditions and then called `check_fence`. The trigger now branches on
the sequence first, has a branch for the applier, and is `STABLE`.

Backend CPU time from `schedstat`, in µs per one-row `UPDATE` transaction above that without a trigger (124, 111, 158).
Sixteen backends took turns on a busy machine, so caches were cold; three rounds of 2,000 transactions, PostgreSQL 15.

| Trigger | With an epoch | No epoch | Applier |
|---|---|---|---|
| That of 084bbd8 | 31, 16, 36 | 39, 25, 44 | 71, 48, 85 |
| Only `STABLE` added to the previous commit's | 24, 18, 33 | 35, 33, 39 | 67, 46, 74 |
| Branches and `STABLE` (chosen) | 29, 18, 42 | 31, 21, 39 | 31, 21, 34 |

The applier gains more than half, a client without an epoch about 15%, and one with an epoch nothing. We expected `STABLE` to
gain by itself, because it avoids a snapshot per expression; with so few connections that is within the noise.

## Plans for each table

Seed 100 creates and fills 3,239 tables in one session while the migration runs. At table 2,150 each took 280 ms, and three quarters of the
backend's samples were in the loops that invalidate cached plans. PL/pgSQL compiles a trigger function once for each trigger, so every session
kept five plans for each table that it had written, and an applier four. We had blamed the applier's own plans for that loop in many-tables.md.

We first gave the trigger function one expression that calls an ordinary function. These are three alternating runs in a session that writes 2,000 tables.

| Trigger function | First writes, ms | Then 2,000 `ALTER TABLE`, s | Plans | Memory, MB | µs per one-row transaction with and without an epoch | The same with five tables |
|---|---|---|---|---|---|---|
| Five expressions | 687, 536, 597 | 16.5, 10.9, 12.3 | 10,000 | 183 | 22, 29 | 118, 116 |
| One call | 379, 249, 244 | 0.69, 0.60, 0.47 | 2,005 | 60 | 24, 34 | 115, 115 |
| One call, after an inline test of the epoch | | | | | 23, 36 | 95, 125 |
| Empty, as the limit | 204, 168, 167 | 0.14, 0.19, 0.24 | 0 | 46 | 18, 19 | 82, 85 |

The last two columns are medians of 25 runs of a loop inside the server, on a busy machine. The call costs a one-statement transaction 2 to 5 µs.
Seed 100 then needed 78 ms for its 3,000th table. A `WHEN` clause would keep no plan at all, but an upgrade would have to lock every table to replace its trigger.

That call was not negligible at saturation: `SourceThroughput` lost 31% and 28% to the fence, against 22% and 18% before, in alternating runs.
The chosen function therefore has both shortcuts of a primary inside its one expression, and makes the call only for an applier or a slow path.
One run of it lost 15%, and 29% with decoding. It also keeps one plan for each table, but a larger one; the table above was not repeated for it.

## Throughput at saturation

`SourceThroughput`, three alternating runs on an idle machine: eight source cores, one-row updates, asynchronous commits, no epoch.
The source alone made 75,000 to 90,000 commits/s.

| Loss in percent | Fence | Fence and decoding |
|---|---|---|
| 084bbd8 | 24.0, 21.8, 25.4 | 36.9, 33.8, 36.9 |
| The chosen trigger | 22.9, 23.7, 15.6 | 37.7, 40.4, 34.0 |

We expected the trigger's 15% to show here. It does not; the gain is the applier's alone.

## Decoding

`pg_logical_slot_peek_binary_changes` decodes such a transaction in 3.5, 3.6 and 3.7 µs from warm WAL. That suggests that
most of a walsender's 50 µs is its wake-up and sends for each commit, not the decoding.

Decoding on the synchronous standby is not built. It needs PostgreSQL 16 and `hot_standby_feedback`, proof for each block that
the standby is still the synchronous one, and a slot on the primary from which to continue when the standby's is invalidated.
Advancing that slot decodes the WAL on the primary again, though in batches and without output.
