# A partition with its own identity was not attached on a newer replica

## Found by

A model that wrote scripts for the remaining limits.

## How it showed

`ATTACH PARTITION` of a table made with `LIKE parent INCLUDING ALL` failed on version 18, so the parent lacked its rows there.

## Cause

From version 17 on, a partition shares its parent's identity and cannot have its own.

## Fix

After that error the replica drops the partition's identities and attaches it. A later `DROP IDENTITY` on the partition, which the
newer version rejects, is a no-op there.

## Cost and limits

The replica lacks the partition's sequence, which blocks a cutover to it until the identity is dropped on the primary.

## Test

`TestPartitionWithItsOwnIdentityIsAttachedOnANewerReplica` in `internal/schema`.
