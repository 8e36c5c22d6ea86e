# An owner that revoked its own privilege stopped every applier

## Found by

A model that wrote scripts for the remaining limits.

## How it showed

After `REVOKE DELETE` from the owner of a table whose check calls a function, the table's next insert stopped apply for all tables.

## Cause

Such a table is written as its owner, and lagproof demanded all four privileges on the rows for each statement.

## Fix

The statement is tried as the owner. If it fails for a privilege on the table, a writer's session grants the missing ones, runs it
again and revokes them, in the same transaction. The owner could do that itself, so its code gains nothing. `REVOKE` also removes
the privileges on columns, which are restored. `EXECUTE` is granted likewise on a function in a trusted language that is not
`SECURITY DEFINER`, because the owner could copy it.

## Cost and limits

Such a statement updates `pg_class` twice, and batches write such tables one at a time. An insert into an append-only table costs
nothing more. The scrub still stops at a table whose owner lacks `SELECT` or `EXECUTE`, and apply at one whose owner may not
call its `SECURITY DEFINER` function.

Granting that too would let the owner's code act as the function's owner. Passing over the table was not chosen
either: the replica would serve no reads just the same, and a promotion would lose the skipped changes, which a stopped applier
keeps in its log.

## Test

`TestOwnerThatRevokedItsOwnPrivilegesDoesNotStopTheApplier` in `internal/replica`.
`TestFunctionsThatBecomePrivilegedRunOnlyWithTheOption` now reaches the stopped state by revoking `EXECUTE`.
