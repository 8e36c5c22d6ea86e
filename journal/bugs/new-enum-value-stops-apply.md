# A label of a new enum stopped every applier

## Found by

The tester of schemas, DDL and roles, a model.

## How it showed

On version 17, one transaction created an enum, added a label and stored it. Every applier failed with 55P04 for good.

## Cause

PostgreSQL allows that only if both statements ran outside any subtransaction. Replay runs each statement in one, to
record a failure.

## Fix

On 17 and later, `CREATE TYPE ... AS ENUM` and `ADD VALUE` first run in a subtransaction that is rolled back. If that
succeeds, they run again at the top level.

## Cost and limits

Each such statement runs twice. An extension's script that does the same still fails, and is recorded.

## Test

`TestRowsThatOnlyThePrimarysSessionAcceptsAreApplied` in `internal/replica`.
