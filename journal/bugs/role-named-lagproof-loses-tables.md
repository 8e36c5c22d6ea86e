# Tables of a role named lagproof were lost

## Found by

The tester of the operator's tools, a model.

## How it showed

Role `lagproof` created and filled a table without naming a schema. `verify` and `cutover` succeeded without it, and
`uninstall` dropped the only copy.

## Cause

`"$user"` in `search_path` named schema `lagproof`, whose objects capture ignored and `uninstall` dropped with
`CASCADE`.

## Fix

Capture refuses to create an object in that schema or to move one there. A table that gets there anyway, as without
event triggers, blocks cutover, and `uninstall` refuses to drop the schema while it exists.

## Cost and limits

That role must qualify the names that it creates, or set `search_path`. `uninstall` refuses before it drops the
event triggers, which refuse `ALTER TABLE ... SET SCHEMA` out of schema `lagproof` (0A000) because no replica has the table. So the remedy
is to copy the table and drop it. The emergency SQL moves such tables to another schema.

## Test

`TestApplicationTablesStayOutOfSchemaLagproof` in `internal/schema`.
