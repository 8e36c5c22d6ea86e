# A unique generated column stopped every applier

## Found by

The tester of capture, copy and apply, a model.

## How it showed

One `UPDATE` of a table with `text GENERATED ALWAYS AS (id + 100000) STORED UNIQUE` made every replica fail with 42804
for good.

## Cause

`pg_get_expr` hides the assignment cast, so the unique probe applied a collation to an integer. The query for
conflicting rows had the same mistake, and missed a conflict that arises only after rounding. An error of the probe was
fatal, although it is only an optimization.

## Fix

Both queries cast the expression to the column's type and collation. If the server cannot evaluate a probe, the batch is
written without it, and in log order after a violation.

## Cost and limits

A table whose probe fails is written on the slower fallback path in every batch.

## Test

`TestUniqueGeneratedColumnsHaveTheirDeclaredType` and `TestFailingProbeFallsBackToLogOrder` in `internal/apply`.
