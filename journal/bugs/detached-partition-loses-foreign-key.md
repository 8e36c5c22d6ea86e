# A partition detached during the initial copy lacked a foreign key

## Found by

The tester of the replay and copy fixes, a model.

## How it showed

A foreign key was added to a partitioned table during the initial copy, and a partition was then detached. It had the
key on the primary only, which blocked the cutover.

## Cause

The statement that adds the key was deferred until after the detachment.

## Fix

`DETACH PARTITION` first runs the deferred statement. A partition that violates the key is emptied and loaded again.

## Cost and limits

Those partitions are loaded once more. By the code, a foreign key that waits for a deferred unique constraint is not
covered: requiring it would reload the table at every detachment. The comparison before a cutover names a missing key.

## Test

`TestDeferredForeignKeyPrecedesTheStatementsThatWouldInvalidateIt` in `internal/schema`.
