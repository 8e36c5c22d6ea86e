# A default's side effect was repeated on every replica

## Found by

The tester of schemas, DDL and roles, a model.

## How it showed

`ADD COLUMN number int DEFAULT take_invoice_number()` on a referenced table left the counter at 100 on the primary and
200 on the replicas. A materialized view whose function inserts rows did the same at each refresh.

## Cause

A replica empties a resent table before the statement unless a foreign key references it. It then evaluated the default
for each row. The function's writes passed the fence as the agent's, and also arrived through the log.

## Fix

A replayed statement and the refresh of a stale view run with `lagproof.agent = replay`, which the event triggers accept
and the fence does not. After a refused write, the replica empties the referenced tables too and runs the statement
again. If that writes as well, the statement is recorded as failed.

## Not chosen

Always emptying a referenced table first, which fails a statement that validates the foreign key.

## Cost and limits

A materialized view whose query writes a migrated table cannot be refreshed on a replica, and blocks cutover. Extension
scripts may still write, because their tables are resent.

## Test

`TestReplayedFunctionsWriteNoRows` in `internal/schema`.
