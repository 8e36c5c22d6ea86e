# A new login ran with revoked privileges

Found by the gateway tester, a model. In transaction mode, a new login ran as a role whose membership had been revoked,
and a demoted superuser could still change the session's user.

## Cause

The pool's key was a digest of `pg_db_role_setting`, and a new connection took the key of the session that asked for it.
A backend keeps the role and the superuser flag of its login through `DISCARD ALL`.

## Fix

Each login reads what it really produced: the role, the user and the settings with a role or database source. Those form
the key, and a connection for an older session is [given that session's values](role-defaults-change-at-cutover.md). A
connection whose superuser flag or role ID differs from the session's is replaced.

## Cost

No round trip. The query that already followed each server login now reads `pg_settings`.

## Test

`TestNewLoginSharesNoBackendWithRevokedPrivileges` in `internal/gateway`.
