# Tables' row types were confused after a cutover

Found by the gateway tester, a model. asyncpg decoded one table's row with another table's column names.

## Cause

The IDs of row types were translated, but did not count as a difference that forbids a later read of `pg_type`.

## Fix

Every type counts. Forbidding the read only after an ID was translated would leave the IDs that the client cached before
the cutover.

## Cost

In a database without standalone types too, a session that reads `pg_type` before and after a cutover ends with 57P01,
and each Execute of a session that read it before is preceded by a Describe.

## Test

`TestCatalogReadAfterACutoverEndsASessionThatKnowsRowTypes` in `internal/gateway`.
