# A function hid the warning of a cancelled commit

Found by the tester of the known issues, a model. A function set `client_min_messages = error` and inserted a row. Its
commit was cancelled and acknowledged, and a failover lost it.

## Cause

The gateway relied on the warning, and on guesses of when it could be missing, none of which covered `SELECT
function()`.

## Fix

An acknowledgement [rests on the standby's flush position](cancelled-commit-retry-on-other-gateway.md).

## Cost

See that entry.

## Test

`TestCancelledCommitIsAcknowledgedByNoGateway` in `internal/gateway`.
