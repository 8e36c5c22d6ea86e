# A prepared statement lost its parameter types

Found by the gateway tester, a model. In transaction mode, asyncpg's cached `INSERT` stored 1500 as 7.41e-321 after
`ALTER COLUMN TYPE`, and it was acknowledged.

## Cause

A statement was restored with the client's original Parse, which names no types, so the server inferred the new
column's. The unnamed statement and SQL `PREPARE` had the same fault at a cutover.

## Fix

The gateway records the ParameterDescription of the first Parse and names those types in every later one. At a move it
translates user-defined types, and a dropped one fails the statement with the error after which drivers prepare again.
`PREPARE` is repeated with an explicit type list.

## Cost

No round trip. The server also describes each unnamed statement whose text contains `$`.

## Test

`TestStatementKeepsItsParameterTypesAfterDDL` in `internal/gateway`.
