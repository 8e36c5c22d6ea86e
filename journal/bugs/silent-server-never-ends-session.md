# A session waited for a silent server without limit

Found by the gateway tester, a model. With stalled links, a session got neither a response nor the documented 08006.

## Cause

The timeout began only when a response arrived.

## Fix

Once the fence has been unreadable for `gateway.queue_timeout`, sessions that have waited that long end.

## Cost

None.

## Test

`TestSessionThatAwaitsASilentServerEnds` in `internal/gateway`.
