# After pg_upgrade to 18, updates of a table failed

## Found by

The tester of the operator's tools, a model.

## How it showed

A table without a key had a stored generated column. After `pg_upgrade`, its updates failed with 42P10 on that copy.

## Cause

Version 18 requires that a generated column of a replica identity be published. Only DDL on the table set that option.

## Fix

Each agent's periodic refresh sets the option on the publications that need it.

## Cost and limits

Such updates fail until the copy's agent has connected to the upgraded server. Version 18 runs one more catalog query for each refresh.

## Test

`TestRefreshPublishesGeneratedColumnsAfterAServerUpgrade` in `internal/schema`.
