# Default privileges exposed the state of the initial copy

Found by the tester of the operator fixes, a model. The grantee of a default privilege read the keys of a table that it had
no privilege on in `lagproof.copy_chunk`, and could write `copy_state`.

**Cause.** The copy creates its tables after the source's default privileges are restored, and after the installation has
revoked their effects.

**Fix.** The script that creates them revokes every privilege but the owner's in the same transaction.

**Test.** `TestDefaultPrivilegesGiveNoAccessToTheCopyState` in `internal/replica/backfill`.
