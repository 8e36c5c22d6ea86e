# A column of a temporary type stopped apply

## Found by

The tester of the changes to apply and replay, a model.

## How it showed

The primary accepted `CREATE TABLE saved AS SELECT scratch FROM scratch` for a temporary table. The replicas could not create
the table, and apply stopped for all tables.

## Cause

Capture looked for temporary types only in functions and types.

## Fix

The primary refuses a statement that leaves a permanent table with such a column.

## Cost and limits

PostgreSQL alone accepts the statement, and drops the column at the end of the session.

## Test

`TestUnreplayableDDLFailsOnThePrimary` in `internal/schema`.

The tester of this fix, a model, found that a composite type with such an attribute still failed on the replicas. The primary refuses
it too, which is another case of `TestUnreplayableDDLFailsOnThePrimary`.
