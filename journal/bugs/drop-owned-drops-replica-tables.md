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

The marker of `DROP OWNED` also has the primary's owners. If all of a named role's objects have one other owner there,
the replica first repeats the `REASSIGN OWNED`, so the documented way to remove a role needs no operator.

The first guard failed `DROP TABLE a, b` where a column of `b` has the row type of `a`. PostgreSQL lists that column or
not, by the order of the names, which replay changes. The replay of PostgreSQL's regression suite showed it. The columns
of a dropped table are now ignored.

## Not chosen

Giving the surviving objects to lagproof's role, which would raise the privileges of their `SECURITY DEFINER` functions
and views.

## Cost and limits

The marker of `DROP OWNED` grows with the schema. A `REASSIGN OWNED` by itself still reaches no replica. It is not
repeated either if the role has got a new object since, or owns another database or a tablespace on that server. The
operator then changes the owners and runs `retry_failed_ddl()`; meanwhile the role keeps its grants on that replica. The
scripts of `CREATE EXTENSION` and `ALTER EXTENSION` are exempt from the guard, because their versions can differ.

## Test

`TestReplayDropsOnlyWhatThePrimaryDropped` in `internal/schema`, on versions 15 and 18.
