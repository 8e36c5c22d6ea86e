# A prepared FETCH crashed the primary at a cutover

Found by the gateway tester, a model. If a session held a prepared `FETCH`, as asyncpg and pgx cache it, the start of a
cutover ended a backend of PostgreSQL 16 to 18 with SIGSEGV, and so restarted the primary.

## Cause

The gateway validated each named statement with `Describe` between transactions. PostgreSQL crashes on that if the cursor
has been closed since the `Parse`.

## Fix

`FETCH` and `EXECUTE` are not described there, and are parsed at their next use. Every other `Describe` of a statement by
the gateway directly follows its `Parse`.

## Test

`TestPreparedFetchMovesWithoutItsCursor` in `internal/gateway`.
