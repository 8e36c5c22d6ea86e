# The removal of an extension's owner was not replayed

## Found by

Suspected by a model that read the replay of `DROP OWNED`, and reproduced by the test below.

## How it showed

`REASSIGN OWNED` and `DROP OWNED` of a role that owned only an extension failed on the replicas. `DROP OWNED` alone failed there, or
left the extension, if that was older than the migration.

## Cause

The owners in the marker omitted extensions. And `pg_dump` sets no owner for an extension, so a restored one belongs to lagproof's role.

## Fix

The marker lists the extensions' owners. A replica first drops the extensions of lagproof's role that the primary's statement dropped,
under the guard against dropping any other table or column.

## Cost and limits

None known.

## Test

`TestRemovalOfAnExtensionsOwnerIsReplayed` in `internal/schema`.
