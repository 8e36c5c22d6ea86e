# DROP INDEX CONCURRENTLY made replicas evict a row

## Found by

The tester of capture, copy and apply, a model.

## How it showed

A duplicate was inserted while the statement waited for a reader. Every replica moved the older row to the quarantine,
and the mismatch was blamed on the primary.

## Cause

The primary stops enforcing the index in the statement's second transaction, but the marker is in its last. The applier
took every duplicate for a diverged row.

## Fix

Before a duplicate in an index without a constraint evicts a row, the replica asks the primary's agent. If the index
there receives no entries, or the primary's history has a drop of it that the replica has not reached, the replica drops
the index and keeps both rows. That also covers a cancelled statement. While the primary does not answer, the applier
waits. During a promotion it cannot wait, so it keeps both rows and records the index in `ddl_failure`.

A duplicate in a replica identity would replace the row by its key. The primary already refused to drop concurrently an
identity that lagproof chose; it now refuses that for the application's too.

## Not chosen

A marker from `ddl_command_start`, as first proposed. PostgreSQL refuses the statement if its transaction already has an
ID. Refusing the statement for every unique index would break ordinary migrations.

## Cost and limits

One request to the primary for each index and batch with a duplicate. A diverged replica that meets a duplicate waits
while the primary's agent is down. A repair and a roll-forward do not ask. A replica still evicts if a cancelled drop is
undone by `REINDEX` before it reaches the duplicate.

## Test

`TestDuplicatesDuringAConcurrentIndexDropAreKept` in `internal/replica`, and
`TestIndexWithADuplicateIsRecordedDuringAPromotion` in `internal/schema`.
