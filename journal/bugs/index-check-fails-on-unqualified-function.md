# The check of a sound index failed on an unqualified function name

## Found by

The tester of the operator's tools, a model.

## How it showed

On PostgreSQL 15.20, an index function called another without its schema. The check failed with 42883 at each attempt
and blocked a cutover to that copy.

## Cause

Inferred from the error: amcheck of that minor release restricts `search_path`, and lagproof pins functions only from
version 17 on.

## Fix

An unresolved name makes the index one that amcheck cannot check. A replica rebuilds it, and the scrub of a standby skips it.

## Cost and limits

Such an index costs a rebuild on a replica, and is not checked on the primary or a standby, like a GIN index.

## Test

`TestUnresolvedNameInAnIndexFunctionIsALimitationAndNoEvidence` in `internal/verify/scrub`. The standby has no test.
