# lagproof.write_position preceded the commit

Found by the gateway tester, a model. With `SHOW lagproof.write_position` behind a commit in one query string or
pipeline, a read at that position missed the row in 10 of 10 trials.

## Cause

The gateway wrote its marker as soon as it read the message.

## Fix

It first waits for the answers to all earlier requests. It refuses with 25001 if the same query string writes or commits
earlier, or the open transaction has written. Inside a transaction block, it cannot see a write of `SELECT function()`.

## Cost

A pipelined `SHOW` waits for the requests before it. Other statements are unaffected.

## Test

`TestWritePositionIsRefusedBeforeTheCommit`, `TestWritePositionFollowsEarlierBatchesAndTheServersState` in
`internal/gateway`.
