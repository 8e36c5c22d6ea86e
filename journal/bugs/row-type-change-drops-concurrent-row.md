# ADD COLUMN on a stored row type dropped a concurrent row

## Found by

The tester of schemas, DDL and roles, a model.

## How it showed

A history table had a column of type `booking`. An insert into it was open while `ALTER TABLE booking ADD COLUMN`
committed, and every replica quarantined that row.

## Cause

PostgreSQL does not lock the tables that store a row type, so the row's old text form followed the statement in the log.
lagproof locked them for `ALTER TYPE` only.

## Fix

A statement that adds a column to a table, foreign table or view, or drops one, also through `CASCADE`, locks the
published tables that store that row type or a child's.

## Cost and limits

Such a statement waits for those tables' writers and needs `READ COMMITTED`. Nothing changes if no table stores the
type. A column that an extension's script adds is not covered.

## Test

`TestColumnChangeWaitsForTheWritersOfItsRowType` in `internal/schema`.
