# DROP INDEX CONCURRENTLY was refused for an index of another schema

## Found by

The tester of the replay and copy fixes, a model.

## How it showed

The primary refused to drop `tenant_b.invoice_number` because `tenant_a.invoice_number` was a replica identity.
Extending the guard to the application's replica identities had exposed this.

## Cause

The guard compared the index's name without its schema.

## Fix

The trigger function runs as the caller, and resolves the name with `to_regclass` under the session's `search_path`.

## Test

`TestConcurrentIndexDropResolvesTheSchema` in `internal/schema`.
