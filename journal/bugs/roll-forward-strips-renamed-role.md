# A roll-forward replaced a renamed role with an empty one

A regression, found by the tester of the later restore fixes, a model. Neither name could use the tables of the role, and
`status` was silent.

**Cause.** The record has only names, so a rename looked like a drop and a creation.

**Fix.** While a role that the record lacks still has objects or privileges, the merge creates no role, and `status` names the
missing ones.

**Cost.** The operator repeats the rename and restores the login, which the old name has lost.

**Test.** `TestRestoreNamesTheRoleChangesThatItCannotRepeat` in `internal/schema`.

Most renames are now [repeated](rolled-forward-primary-loses-role-rename.md), and this handles the others.
