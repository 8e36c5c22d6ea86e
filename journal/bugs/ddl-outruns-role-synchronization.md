# DDL failed on replicas that lacked a new membership

## Found by

The tester of schemas, DDL and roles, a model.

## How it showed

A `NOINHERIT` role created a role, joined it and ran `CREATE SCHEMA AUTHORIZATION`. That failed on every replica, and
apply stopped at the schema's first table.

## Cause

The marker listed only the roles whose privileges the author inherits, so the replay depended on the next role
synchronization. A new owner of the database could not create a table in `public` for the same reason.

## Fix

The marker also lists the roles that the statement mentions and that its author can become. An author who owned the
database gets `CREATE` on `public` for the statement.

## Cost and limits

A statement that fails for another missing privilege is still retried only by `retry_failed_ddl()`.

## Test

`TestReplayDoesNotWaitForRoleSynchronization` in `internal/schema`, on versions 15 and 18.
