# A query during a failing COPY crashed the gateway

Found by the gateway tester, a model. In transaction mode, `SHOW lagproof.write_position` directly after an invalid row
caused a nil pointer panic.

## Cause

The handler released the session's mutex, and only an open batch kept the connection attached meanwhile. During `COPY`
no batch was open.

## Fix

The transaction cannot end while a client's request is being handled.

## Cost

None.

## Test

`TestQueryDuringAFailingCopyHarmsNoSession` in `internal/gateway`.
