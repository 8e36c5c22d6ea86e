# A function's setting was defined for other clients

Found by the tester of the known issues, a model. In transaction mode, a client read `''` instead of `NULL` for a
setting that another client's function had assigned.

## Cause

Connections were keyed only by the settings in a session's own SQL.

## Fix

The gateway reads the bodies of the database's functions, every 2 s if they have changed. The [check after each
transaction](temporary-table-not-refused.md) reads the settings that they name, and treats a change as an assignment, so
the value also follows the session.

## Cost

In transaction mode, such a database pays a query for each transaction, also on read endpoints, and a read of all
settings after a lasting change.

## Test

`TestStateThatAFunctionLeavesInTransactionModeIsKeptOrEndsItsSession` in `internal/gateway`.
