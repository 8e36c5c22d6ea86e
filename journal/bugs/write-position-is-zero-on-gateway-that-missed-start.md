# lagproof.write_position was 0 on a gateway that missed the start

Found by the tester of recorded histories, a model. A gateway without a coordinator returned position 0 during a
migration, and a read at that position missed the write.

## Cause

Its cached topology decided whether a log exists.

## Fix

Unless the topology says that the migration runs or has stopped, the server decides: with schema `lagproof`, the gateway
finds a position or ends the session.

## Cost

One round trip for each such `SHOW` before the migration starts.

## Test

`TestWritePositionFollowsEarlierBatchesAndTheServersState` in `internal/gateway`.
