# The drain timeout sent no error

Found by the gateway tester, a model. At `gateway.drain_timeout`, connections closed without 57P01.

## Cause

The context was cancelled without a cause.

## Fix

It is cancelled with that error.

## Cost

None.

## Test

`TestShutdownEndsTransactionsAfterTheDrainTimeout` in `internal/gateway`.
