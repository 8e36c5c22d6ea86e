# A dry run ended a listener that was behind

Found by the gateway tester, a model. `cutover --dry-run` ended a `LISTEN` client that was not reading, and its
notifications were lost.

## Cause

The inspection's query waited behind the client's output, and its timeout closed the connection.

## Fix

A session with unsent output counts as busy, and is not queried. If it stays so through a cutover, it ends with 57P01.

## Cost

None.

## Test

`TestInspectionDoesNotEndAListenerThatIsBehind` in `internal/gateway`.
