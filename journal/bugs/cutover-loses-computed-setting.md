# A cutover lost a setting with a computed name

Found by the tester of the known issues, a model. A session continued after a cutover without the setting that
`set_config('app.' || key, ...)` had assigned in a function.

## Cause

PostgreSQL cannot list custom settings, and the gateway looked only at the session's own SQL.

## Fix

The gateway reads the bodies of the database's functions, every 2 s if they have changed, and marks those that compute a
name, call `setseed` or leave a dblink connection, and their callers. A session whose SQL calls one ends at a cutover
with 57P01. A call from a trigger, a view or dynamic SQL is still unseen.

## Cost

One query every 2 s for each endpoint with clients, and at a login after an idle period. If a function is marked, each
statement's text is scanned twice. No round trip for a transaction.

## Test

`TestSessionThatCalledAFunctionWithHiddenStateEndsAtACutover` in `internal/gateway`.
