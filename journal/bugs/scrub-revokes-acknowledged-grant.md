# A scrub changed privileges on the primary

## Found by

The tester of the changes to apply and replay, a model.

## How it showed

A table's owner lacked `EXECUTE` on a check function. A `GRANT` during a scrub failed with "tuple concurrently updated", or
succeeded and was then revoked.

## Cause

The temporary grants of `revoke-from-owner-stops-apply.md` took `session_replication_role` as the mark of a writer, but readers
have it too. Their scripts were also built before the wait for the lock.

## Fix

Writers set `lagproof.is_writer`, the primary never grants, and the scripts are built after the lock.

## Cost and limits

The scrub, and a repair of the primary, stop at such a table and name the missing privileges, as the manual says. Apply still
stops if the missing privilege is on a schema or on a function that another one calls.

## Test

`TestOwnerThatRevokedItsOwnPrivilegesDoesNotStopTheApplier` in `internal/replica`.
