# Replicas ran the new body of a replaced SQL function

## Found by

The tester of the changes to apply and replay, a model.

## How it showed

A SQL function was replaced while its `ALTER TABLE` waited for a lock. The replicas ran a statement that the primary never ran.

## Cause

Capture read the body from the catalog, which need not be the one that is executing.

## Fix

That part of `valid-ddl-fails-on-primary.md` is undone.

## Cost and limits

DDL in a SQL function fails on the primary, as in the releases.

## Test

`TestUnreplayableDDLFailsOnThePrimary` in `internal/schema`.
