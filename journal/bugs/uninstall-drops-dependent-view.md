# Uninstall dropped the application's views

Found by the tester of the operator fixes, a model. A view read `lagproof.position`. `uninstall` exited with 0 and dropped
it, and each view on top of it, from the primary.

**Cause.** `DROP SCHEMA ... CASCADE` ran without a look at `pg_depend`. The test for tables in schema `lagproof` ran only
after the migration had stopped.

**Fix.** `RemovalFacts` lists both kinds of object, so `uninstall` refuses with their names before it stops the migration.
The agent tests again before it changes its database and before the drop. The emergency SQL must open the database, so it
still drops dependent objects, which PostgreSQL lists in a notice.

**Cost.** The operator must redefine or drop the objects first.

**Test.** `TestUninstallRefusesToDropApplicationObjects` in `internal/schema`.
