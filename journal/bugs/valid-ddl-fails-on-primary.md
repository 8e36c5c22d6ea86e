# The primary refused valid DDL

## Found by

Recorded as a limit in the manual, and reproduced by the tester of the known limits, a model.

## How it showed

DDL in a SQL function, a `DROP TABLE` of a temporary and a permanent table, and `DROP NOT NULL` on a unique column failed.

## Cause

The call stack has no text for a statement of a SQL function. A mixed statement cannot be replayed as written. The unique index
was the replica identity that lagproof had chosen, and PostgreSQL protects its columns.

## Fix

Capture reads a SQL function's body from the catalog, and takes its only statement of that kind. A `DROP` that capture rebuilds
from the dropped objects leaves out the temporary ones.

## Cost and limits

`DROP NOT NULL` still fails: it does so before any event trigger can learn the table, and guessing it from the text would change a
replica identity on a guess. A SQL function that is replaced while it runs can be captured with its new text.

## Test

`TestDDLInASQLFunctionAndAMixedDropAreReplayed` in `internal/schema`.
