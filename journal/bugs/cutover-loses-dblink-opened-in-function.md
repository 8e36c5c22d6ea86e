# A cutover lost a function's dblink connection

Found by the tester of the known issues, a model. A session continued after a cutover without the connection that a
function had opened.

## Cause

No query can read that state, and the gateway looked only at the session's own SQL.

## Fix

The session [ends at a cutover](cutover-loses-computed-setting.md) if it has called such a function. A call from a
trigger, a view or dynamic SQL is still unseen.

## Cost

See [that entry](cutover-loses-computed-setting.md).

## Test

`TestSessionThatCalledAFunctionWithHiddenStateEndsAtACutover` in `internal/gateway`.
