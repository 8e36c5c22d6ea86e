# A cutover lost privileges of PUBLIC and of predefined roles

Found by the schema tester, a model. After a cutover a role could no longer set a parameter that was granted to PUBLIC,
or read a table through a group that was granted to `pg_monitor`.

**Cause.** The export of roles left out PUBLIC and every role whose name starts with `pg_`.

**Fix.** Both kinds of grant are compared, and a difference blocks the cutover with the statement that removes it.

**Cost.** They are not copied, because they would affect the target's other databases.

**Test.** `TestGrantsToPublicAndToPredefinedRolesAreNamed` in `internal/schema`.
