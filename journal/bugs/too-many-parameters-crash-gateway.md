# A statement with 70,000 parameters crashed the gateway

Found by the gateway tester, a model. A session that held such a statement at a cutover, or sent one afterwards, ended
every client's connection with a panic.

## Cause

pgproto3 cannot encode more than 65,535 type IDs, and nothing recovered from the panic.

## Fix

Descriptions are translated in place, and a repeated Parse names the first 65,535 types; no client can bind such a
statement anyway. A panic in a login, a relay or a move now ends only that session, with XX000.

## Cost

None.

## Test

`TestStatementWithTooManyParametersHarmsNoSession`, `TestPanicEndsOnlyItsSession` in `internal/gateway`.
