# uninstall unfenced a removed old primary without --allow-unverified

## Found by

The tester of the operator's tools, a model.

## How it showed

After a cutover, `region remove` of the old site and a write, `uninstall --unfence-old-primary` exited with 0. The old
primary accepted writes and lacked rows, and nothing said so.

## Cause

The test for a removed site skipped every former primary, because `finish` removes one too and the stored state did not
tell the two commands apart.

## Fix

`region remove` records the site in `RemovedSites` until it rejoins, and such a former primary needs
`--allow-unverified`. The output says of every unfenced copy outside the migration that it lacks the later writes.

## Cost and limits

A site that `finish` has retired still needs no flag, as the manual promised. So does a former primary that an earlier
release removed, or whose record an old coordinator has dropped; those only get the warning.

## Test

`TestRemovedOldPrimaryIsUnfencedOnlyIfUnverifiedIsAllowed` in `internal/cli`.
