# A migration that spanned start was refused

## Found by

The tester of the replay and copy fixes, a model.

## How it showed

A transaction created a table before `start` and indexed it afterwards. The index failed with a message about `EXPLAIN ANALYZE`.

## Cause

Capture took every unpublished table for one that the replicas would never get.

## Fix

It admits the table if the transaction is older than the event triggers and the log has not begun. Every schema dump then waits for
the transaction, and so has the table.

## Cost and limits

Under `REPEATABLE READ` the statement still fails, with a request to retry.

## Test

`TestTableOfATransactionThatSpansTheInstallationCanBeIndexed` in `internal/schema`.
