# A pipeline was taken for a long transaction

Found by the tester of recorded histories, a model. A client that always had a short statement in flight aborted 34
cutovers in a row.

## Cause

A transaction's age was counted from the session's admission, which a pipeline keeps.

## Fix

It restarts whenever the server reports an idle session.

## Cost

None.

## Test

`TestPipelineOfShortTransactionsIsNotTakenForALongOne` in `internal/gateway`.
