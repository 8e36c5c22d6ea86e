# A table from EXPLAIN ANALYZE reached no region

## Found by

Recorded as a limit in the manual, and reproduced by the tester of the known limits, a model.

## How it showed

A gateway client ran `EXPLAIN ANALYZE CREATE TABLE AS`. The statement was acknowledged, and its rows reached no replica.

## Cause

PostgreSQL fires no event trigger for it. The gateway refused it on read endpoints only.

## Fix

The gateway refuses it on the primary endpoint too, unless the table is temporary.

## Cost and limits

This is a refusal. A direct client or a function can still create such a table, which `status` names and which blocks
cutover.

## Test

`TestExplainAnalyzeCreatesOnlyTemporaryTablesOnThePrimary` in `internal/gateway`.
