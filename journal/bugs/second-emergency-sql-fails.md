# A second run of the emergency SQL failed

## Found by

The tester of the operator's tools, a model, as a lead. Its fixer reproduced it.

## How it showed

The second run stopped with `relation "lagproof.replica_identity" does not exist` and exit status 3.

## Cause

The script assumed that schema `lagproof` exists.

## Fix

Without that schema, the script drops the slots and publications, says so and skips the rest. It uses `\if`, because
after `\quit` the rest of a pasted script would reach the shell.

## Cost and limits

None.

## Test

`TestUninstallAndEmergencySQLRestoreTheOriginalSchema` in `internal/schema`.
