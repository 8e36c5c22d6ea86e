# ADD CHECK was refused if a table stored the row type

## Found by

The tester of the replay and copy fixes, a model.

## How it showed

The tester suspected, and a test confirmed, that `ADD CHECK` after another change of a column in one `REPEATABLE READ`
transaction was refused. The lock on the tables that store a row type had introduced this.

## Cause

Any `ADD` counted as a new column if the transaction had changed one of the table's columns.

## Fix

An `ADD` that introduces a table constraint no longer counts.

## Test

`TestAddedConstraintNeedsNoLockOnTheUsersOfARowType` in `internal/schema`.
