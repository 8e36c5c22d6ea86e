# Uninstall broke the updates of a published table

Found by the operator tester, a model. During the migration the application published a table without a primary key.
After `uninstall`, every UPDATE of it failed.

**Cause.** `uninstall` and the emergency SQL restored the original replica identity without looking at other
publications.

**Fix.** Both use one query, which omits a table whose updates or deletes are published, also through a partition root.

**Cost.** Such a table keeps lagproof's identity.

**Test.** `TestRemovalKeepsTheIdentityThatAnotherPublicationNeeds` in `internal/schema`.
