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

The first fix only gave the refusal a remedy. The replay still fails, but the agent's refresh now retries it once the replica has
exactly the primary's other statements. It commits only if no object that the primary's inventory has is gone. Otherwise it first
repeats the reassignment that the inventory's owners imply, under the same condition.

Asking the primary at the statement's own position was not chosen: a later rename or drop would hide an object that it had kept.

## Cost and limits

The replica serves no reads until the retry, usually within a second. It needs an operator if another kind of statement has failed
too, if several roles were reassigned, or during the initial copy.

## Test

`TestDropOwnedFromAnOlderReleaseDropsOnlyWhatThePrimaryLacks` in `internal/schema`.
