# A gateway read a deposed primary

Found by the tester of the known issues, a model. A gateway without a route to the promoted standby returned the old
server's rows 15 s later.

## Cause

It learned of a promotion only from the promoted server.

## Fix

Rows from a primary are forwarded only if its synchronous standbys [have caught
up](cancelled-commit-retry-on-other-gateway.md) within the last second, which a promoted one never does. Stale reads
remain possible for that second, and on a primary without a synchronous standby or with a second one that still follows
it.

## Cost

One shared check a second for rows inside transactions and on the primary's read endpoint. They wait while the standby
is down.

## Test

`TestRowsOfAPrimaryWithoutItsStandbyAreNotReturned` in `internal/gateway`.
