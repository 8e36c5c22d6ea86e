# A function's advisory lock was granted to several clients

Found by the tester of the known issues, a model. In transaction mode, five clients each got true from a function that
calls `pg_try_advisory_lock(42)`.

## Cause

The next client's reset released the lock, and only a client's own SQL was refused.

## Fix

The gateway reads the bodies of the database's functions, every 2 s if they have changed. If one names a session lock,
the [check after each transaction](temporary-table-not-refused.md) reads `pg_locks`, and a holder ends with 08007
instead of receiving its last response.

## Cost

In transaction mode, such a database pays a query of `pg_locks` for each transaction, in place of the function call.

## Test

`TestStateThatAFunctionLeavesInTransactionModeIsKeptOrEndsItsSession` in `internal/gateway`.
