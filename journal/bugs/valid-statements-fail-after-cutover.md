# Valid statements failed for good after a cutover

Found by the gateway tester, a model. asyncpg's cached statements that are valid only under a request's `search_path`,
role or temporary table failed with 26000 after a cutover.

## Cause

The move parsed them in the idle session, and replaced each failure with a permanent placeholder.

## Fix

Session mode now records protocol-level statements as transaction mode does, and replaces a placeholder at its next use,
with the first parameter types and a check of the result type. A changed result type therefore gives 0A000 as on a
direct connection, instead of 26000. Statements of SQL `PREPARE` have [their own fix](sql-prepared-statement-fails-after-cutover.md).

## Cost

In session mode, the server describes each named statement once more, without a round trip, and the gateway keeps its
text. The first use of a deferred statement costs a round trip.

## Test

`TestStatementThatIsValidOnlyInsideItsTransactionSurvivesCutovers` in `internal/gateway`.
