# A queued read ignored min_position after a failover

Found by the tester of recorded histories, a model. Reads that waited for a pooled connection while the replica failed
over succeeded far below their `min_position`.

## Cause

The position was checked before the wait, and the observation did not name its server.

## Fix

An observation records the server's run, and the first statement [is checked
again](pipelined-reads-ignore-max-staleness.md) on its connection.

## Cost

See [that entry](pipelined-reads-ignore-max-staleness.md).

## Test

`TestQueuedReadIsCheckedAgainWhenItGetsItsConnection` in `internal/gateway`.
