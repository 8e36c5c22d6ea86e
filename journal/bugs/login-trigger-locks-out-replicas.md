# A login trigger locked everyone out of the replicas

## Found by

The tester of schemas, DDL and roles, a model.

## How it showed

On version 17, an `ON login` trigger inserted a row for each login. `start` passed, and the copy never finished.

## Cause

The trigger is copied with the schema and fires before a session can set `session_replication_role`. It wrote rows in
lagproof's sessions, and failed at the fence in all others.

## Fix

`check` refuses an enabled login trigger whose function is volatile.

## Not chosen

Setting the replica role at connection start, which would leave the replicas' readers locked out.

## Cost and limits

This is a refusal: such a trigger cannot stay enabled during a migration.

## Test

`TestLoginTriggerThatCanWriteIsRefused` in `internal/schema/preflight`.
