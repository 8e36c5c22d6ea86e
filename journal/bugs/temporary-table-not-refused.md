# A temporary table vanished in transaction mode

Found by the gateway tester, a model. After `CREATE TABLE pg_temp.rate` and a change of client, `DELETE FROM rate`
emptied the permanent table.

## Cause

Only the keyword `TEMPORARY` at the top level was refused, and any function can create such a table.

## Fix

After each transaction the gateway calls `pg_my_temp_schema()`, and lists the objects if there is such a schema. A
session that has left one ends with 0A000. Detecting it in the next client's reset was considered and dropped: the
session can continue on another connection before that, and its connection can close unseen.

## Cost

In transaction mode on the primary endpoint, each transaction has one more round trip on its own connection (a
FunctionCall, without a plan), and two once the backend has a temporary schema. The last response waits for it, and
`xact_commit` counts it. A function that leaves a work table behind now needs `ON COMMIT DROP` or session mode.

## Test

`TestTemporaryTableNeverVanishesUnderItsSession` in `internal/gateway`.
