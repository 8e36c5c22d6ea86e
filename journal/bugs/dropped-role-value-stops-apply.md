# A regrole value of a short-lived role stopped apply

## Found by

The tester of schemas, DDL and roles, a model.

## How it showed

A role was created, stored in a `regrole` column and dropped between two role synchronizations. The applier waited for
that role for good.

## Cause

The applier relied on role synchronization, which sees only the roles that still exist.

## Fix

The fallback path of a batch creates the missing roles that its `regrole` and `regrole[]` values name, without
attributes, as replay does for a statement.

## Cost and limits

Such a role stays on the replica, like any dropped role. A role inside a domain, a composite value or an `aclitem` is
not created.

## Test

`TestRowsThatOnlyThePrimarysSessionAcceptsAreApplied` in `internal/replica`.
