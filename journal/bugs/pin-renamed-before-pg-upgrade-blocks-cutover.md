# A function that was renamed just before pg_upgrade lost its pin

## Found by

The tester of the operator's tools, a model.

## How it showed

A pinned function was renamed less than 5 s before the nodes stopped for `pg_upgrade`. Its `search_path` then blocked
the cutover.

## Cause

Only the periodic refresh updated the signature in `lagproof.pinned_function`.

## Fix

A replica that has pins calls `lagproof.relink_objects` in the transaction of each replayed `ALTER`.

## Cost and limits

The bug is open on a primary, which replays nothing. No fix was tried there; it would run in the application's DDL
transactions.

## Test

`TestReplayedRenameUpdatesTheSignatureOfAPin` in `internal/schema`.
`operator/pin_renamed_on_primary_is_lost_by_pg_upgrade` in `test/knownbugs` shows what remains.
