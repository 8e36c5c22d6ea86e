# DROP OWNED dropped reassigned tables on every replica

## Found by

The tester of schemas, DDL and roles, a model.

## How it showed

After `REASSIGN OWNED`, `DROP OWNED` and `DROP ROLE`, the primary kept the role's tables. Every replica dropped them,
and stopped at their next write.

## Cause

`REASSIGN OWNED` fires no event trigger, so the role still owned the tables on the replicas, which ran the text of `DROP
OWNED`.

## Fix

Every marker lists the tables and columns that its statement dropped, and for `DROP OWNED` all selected objects. A
replica's `sql_drop` trigger fails a replay that drops another one, which rolls it back and records it in `ddl_failure`.
That covers any statement, such as `DROP TABLE` of a parent whose partition is still attached on one replica. A `DROP
OWNED` from an older release, or on a replica without event triggers, may drop nothing.

## Not chosen

Giving the surviving objects to lagproof's role, which would raise the privileges of their `SECURITY DEFINER` functions
and views.

## Cost and limits

`REASSIGN OWNED` still reaches no replica. The operator runs it there and then `retry_failed_ddl()`; until then cutover
is blocked and the role keeps its grants on that replica. The scripts of `CREATE EXTENSION` and `ALTER EXTENSION` are
exempt, because their versions can differ.

## Test

`TestReplayDropsOnlyWhatThePrimaryDropped` in `internal/schema`, on versions 15 and 18.
