# Uninstall deleted the quarantine

Found by the operator tester, a model. An adopted seed had 25 rows of its own, which went to the quarantine. After a cutover,
`uninstall` exited with 0 and the rows existed nowhere.

**Cause.** `DROP SCHEMA lagproof CASCADE` took the table with it. `finish` declared a site disposable, and the emergency SQL
dropped the schema, without a look at it either.

**Fix.** `uninstall` asks every agent before it stops the migration, and each agent tests again before it changes its database.
`finish` refuses for the site that it retires. The emergency SQL must reopen a database whatever it holds, so it moves a
quarantine with rows to a schema of its own.

**Cost.** The operator must export and delete the rows first. `uninstall` needs agents of this release.

**Test.** `TestFinishAndUninstallKeepQuarantinedRows` in `test/e2e`. Without the fix `finish` exits with 0.
