# A resync ended without a row that the server cannot output

## Found by

The tester of the changes to apply and replay, a model.

## How it showed

After an insert of a timestamp whose output fails with SQLSTATE 22008, the replicas served the rest of its transaction, and
`verify` reported a match.

## Cause

The gap pass took the error for storage damage, and closed the gap without the row, which the index never had.

## Fix

A data exception on a row that the gap wrote fails the gap pass, so the table stays pending.

## Cost and limits

Storage damage that raises a data exception in such a row also waits for an operator.

## Test

`TestResyncWaitsForARowThatCannotBeOutput` in `test/e2e`.
