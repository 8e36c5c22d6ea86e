# A revoked role ended unrelated sessions

Found by the client tester, a model. Clients shared a login and chose a role with a startup parameter. In transaction
mode, revoking one role ended the sessions of all.

## Cause

The periodic check tried one session's login, and applied its refusal to every session with the same credentials.

## Fix

After a refusal, the gateway tries each distinct set of startup parameters.

## Cost

One more login for each such set, only after a refusal.

## Test

`TestRevokedRoleEndsOnlyItsOwnSessions` in `internal/gateway`.
