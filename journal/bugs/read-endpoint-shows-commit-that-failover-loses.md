# The primary's read endpoint showed a commit that a failover lost

Found by the tester of recorded histories, a model. After a restart without the standby, the read endpoint showed an
unconfirmed commit.

## Cause

Only the primary endpoint waited for a synchronous commit after a restart.

## Fix

A read endpoint whose copy is the primary waits too, and its rows need [a recent check of the
standby](gateway-reads-deposed-primary.md).

## Cost

See [that entry](gateway-reads-deposed-primary.md).

## Test

`TestRowsOfAPrimaryWithoutItsStandbyAreNotReturned` in `internal/gateway`.
