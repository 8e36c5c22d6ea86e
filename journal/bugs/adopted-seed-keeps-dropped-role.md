# A dropped role logged in again after an adoption

Found by the operator tester, a model. A role was dropped on the primary after `pg_basebackup` had seeded the target. After
adoption and cutover it logged in with its old password and deleted an invoice.

**Cause.** A role that the target had before `start` and the primary lacks counted as the provider's own, and none of its
properties was compared. A role left by a rehearsal behaved in the same way.

**Fix.** In a physical seed such a role is a named difference. On any target, so is a login of the target's own that is a member
of one of the application's roles with privileges in the database.

Removing its login automatically was rejected: the operator can have created the role on the seed, and nothing tells the two cases
apart. On a target that is not a physical seed, a superuser or a member of a predefined role still counts as the server's own,
since every managed service has some.

**Cost.** Each such role needs a `DROP ROLE`, a `REVOKE` or an acceptance.

**Test.** `TestRoleThatOnlyAPhysicalSeedHasIsNamed` and `TestLoginOfTheTargetInAGroupOfTheApplicationIsNamed` in
`internal/schema`. Without the fix neither has a condition.
