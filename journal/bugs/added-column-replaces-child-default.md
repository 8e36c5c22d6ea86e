# ADD COLUMN replaced an inheritance child's default

## Found by

The tester of schemas, DDL and roles, a model.

## How it showed

A child had its own column with default 9. After the parent got that column with default 1, the child's default was 1 on
the replicas.

## Cause

Replay adds the column with the primary's stored value and appends `SET DEFAULT`, which also reaches a merged column.

## Fix

If a descendant already has the column, the statement runs unchanged.

## Cost and limits

In that case a default such as `now()` costs an `UPDATE` of the tables that got the column.

## Test

`TestAddedColumnKeepsTheDefaultOfAMergedChild` in `internal/schema`.
