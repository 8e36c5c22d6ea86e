# A function made a read endpoint writable

Found by the tester of the known issues, a model. Functions that reset `transaction_read_only`, or turn its default off
and on again, let `nextval` advance the primary's sequence.

## Cause

PostgreSQL reports neither change, and the gateway looked only at the session's own SQL.

## Fix

A read endpoint refuses SQL that calls [a function](cutover-loses-computed-setting.md) with such an assignment. [Views](view-function-defeats-read-endpoint.md)
followed later.

## Cost

See [that entry](cutover-loses-computed-setting.md).

## Test

`TestFunctionCannotMakeAReadEndpointWritable` in `internal/gateway`.
