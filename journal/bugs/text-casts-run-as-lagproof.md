# An owner's cast function ran as lagproof's role

## Found by

The tester of schemas, DDL and roles, a model.

## How it showed

An owner defined casts to its enum from both `text` and `character`. Replicas called the second as a superuser, and
stored whatever it returned.

## Cause

lagproof avoided a cast from `text` by converting through `character`, and did not look for a cast from that.

## Fix

If a type has both, the value goes through `jsonb_to_record`, which calls the input function and consults no cast.

## Not chosen

A third string type, since an owner can define a cast from each. A cast from a domain of lagproof resolves to its base
type.

## Cost and limits

A subquery for each value of such a column. The column's description has a new field, `has_character_cast`.

## Test

`TestOwnerCodeNeverRunsAsTheAppliersRole/casts` in `internal/replica`.
