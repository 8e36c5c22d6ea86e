# A cutover lost a function's seed

Found by the tester of the known issues, a model. After a cutover, `random` left the series that a function had seeded.

## Cause

No query can read that state, and the gateway looked only at the session's own SQL.

## Fix

The session [ends at a cutover](cutover-loses-computed-setting.md) if it has called such a function. [Views and
triggers](cutover-loses-seed-set-through-view.md) followed later.

## Cost

See [that entry](cutover-loses-computed-setting.md).

## Test

`TestSessionThatCalledAFunctionWithHiddenStateEndsAtACutover` in `internal/gateway`.
