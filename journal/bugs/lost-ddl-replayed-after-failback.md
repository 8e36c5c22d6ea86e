# DDL that a promotion discarded was replayed later

## Found by

The tester of cutover, fence and promotion, a model.

## How it showed

A lost primary had dropped a column that no replica saw. It rejoined, became the primary again by a cutover, and failed
over. All three replicas then dropped the column.

## Cause

The statement stayed in that site's `ddl_history`, and a replica that skips a gap replays every statement of the
primary's history that it lacks.

## Fix

A copy that skips a gap, as a rejoining one does, records in `lagproof.discarded_ddl` each of its statements that the
primary lacks. It gives those to no other copy and does not retry them.

## Not chosen

Deleting the rows. A restored primary lacks statements that a roll-forward gives back, and the replica would then run
them twice.

## Cost and limits

A migration adds the table. A site that rejoined under an earlier release is corrected only at its next resync.

## Test

`TestHistoryOmitsTheStatementsThatThePrimaryLacks` in `internal/schema`.
