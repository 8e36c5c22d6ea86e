# An owner regained its revoked privileges

Found by the operator tester, a model. After a seed was taken, the source made a table append-only by revoking `UPDATE` and
`DELETE` from its owner. After adoption and cutover the application deleted a row.

**Cause.** The comparison dropped every privilege of an object's owner, so that a default ACL equals an explicit one.

**Fix.** The privileges that an owner lacks on a relation, function, type or schema are compared, and a difference blocks the
cutover by name.

**Cost.** None.

**Test.** `TestPrivilegesThatAnOwnerHasRevokedFromItselfAreNamed` in `internal/schema`, from version 15 to 18. Without the fix
there is no condition.
