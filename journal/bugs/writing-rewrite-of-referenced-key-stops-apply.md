# A rewrite of a referenced key whose function writes stopped apply

## Found by

The tester of the replay and copy fixes, a model.

## How it showed

One `ALTER TABLE` changed the type of a referenced key with a `USING` function that wrote another table, and added a
column. Replicas stopped with "column is in the log but does not exist". Refusing the writes of replayed functions had
introduced this.

## Cause

The replica empties the table so that the function is not called. The type change then validated the foreign keys
against the empty table.

## Fix

The valid foreign keys to the emptied tables are `NOT VALID` in the catalog during that statement, and valid again
within the same transaction.

## Cost and limits

This needs a superuser, and does not cover a foreign key from or to a partitioned table. There the statement still fails
on the replica, and the error that stops apply does not name that failure.

## Test

`TestWritingRewriteOfAReferencedKeyIsReplayed` in `internal/schema`.
