# A newer replica silently skipped DROP IDENTITY

## Found by

The tester of the changes to apply and replay, a model.

## How it showed

A replica of version 18 kept the identity that `ALTER TABLE ONLY` dropped from a partitioned table on version 15, and recorded no
failure.

## Cause

The handler for a partition's own identity ignored every error of that SQLSTATE.

## Fix

It no longer ignores the error for `ONLY`, which is the one with a hint.

## Cost and limits

The statement fails on that replica, and waits for an operator.

## Test

`TestPartitionWithItsOwnIdentityIsAttachedOnANewerReplica` in `internal/schema`.
