# The manual's order of DDL stopped apply

## Found by

The tester of the operator's tools, a model.

## How it showed

Without event triggers, a column was dropped on the replica first. One insert later apply stopped, and `status` gave no remedy.

## Cause

The applier needs exactly the columns that a logged row has. The manual gave one order for all changes, which is wrong for every
change of a table's columns or name, also for `ADD COLUMN`.

## Fix

The manual has such a change run on the primary first, and on a replica once it has applied the earlier writes. The applier's three
errors say how to continue.

Ignoring an unknown column was not chosen. The applier cannot tell a dropped column from one that is yet to be added, whose values
it would lose.

## Cost and limits

A replica applies nothing from the first row of the new form until the operator has changed it too.

## Test

`TestColumnThatWasDroppedTooEarlyHasARemedy` in `internal/apply`.
