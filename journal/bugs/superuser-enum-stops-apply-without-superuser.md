# A superuser's new enum label stopped a target without a superuser

## Found by

The tester of the replay and copy fixes, a model.

## How it showed

A superuser added a label to an enum of lagproof's role. A version 18 target without a superuser stopped with "must be
owner of type". The fix for the labels of a new enum had introduced this.

## Cause

The trial run succeeded through the fallback to lagproof's own role, but the run outside a subtransaction used the
author again.

## Fix

The fallback records the statement's token in a setting, and the second run then uses the same role.

## Test

`TestSuperusersEnumLabelIsReplayedWithoutASuperuser` in `internal/schema`.
