# Grants to PUBLIC and to predefined roles were not copied

What remained of [an earlier bug](public-privileges-lost-at-cutover.md), found by the tester of its fix, a model. Each such grant blocked the cutover.

**Cause.** They belong to the server, and would affect its other databases.

**Fix.** A copy whose server has no other database, apart from `postgres` and the templates, follows them like the grants on its database.

**Cost.** On a shared server the operator still decides, as for the roles that other databases use. So also for a membership with `ADMIN`, `INHERIT FALSE`
or `SET FALSE`, which a plain `GRANT` would widen or narrow.

**Test.** `TestGrantsToPublicAndToPredefinedRolesReachAServerWithoutOtherDatabases`.

**Open.** `cutover/public_grant_is_not_copied_to_shared_server` shows that blocker. Copying the grant would widen the privileges in databases that are not migrated.
