# An upgraded replica refused DROP OWNED from an older primary

## Found by

The tester of the replay and copy fixes, a model.

## How it showed

While the primary's agent was still fe3df62, an upgraded replica kept the objects of a `DROP OWNED`, and blamed a
`REASSIGN OWNED` that had never run. A retry could not succeed.

## Cause

The older marker lists neither the dropped objects nor the owners. The replica cannot tell whether a `REASSIGN OWNED`
preceded the statement, in which case it would drop tables that the primary kept.

## Fix

The refusal stays, because nothing safer is possible with that marker. It has its own message with the remedy, and the
upgrade steps say to postpone `DROP OWNED`.

## Cost and limits

Such a statement during a rolling upgrade needs an operator on each upgraded replica.

## Test

`TestDropOwnedFromAnOlderReleaseNamesItsRemedy` in `internal/schema`.
