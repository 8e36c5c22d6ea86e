# The copy emptied an unrelated database

Found by the operator tester, a model. A replica's connection string was edited to name another database on the same server. After
a restart the agent restored the schema into it, truncated its table from 500 rows to 0 and fenced it.

**Cause.** Only the command line tested that a target is empty. The agent started a copy in any database without
`lagproof.position`, and the restore cleared every table, although that step is meant for rows that an extension's script inserts.

**Fix.** `schema.Restore` tests emptiness itself: once before it asks for a dump, and again in its own transaction. It clears only
tables that belong to an extension, so a table that is created concurrently keeps its rows. An extension may exist beforehand, so
the test also looks for the application's rows in its configuration tables: rows that `pg_dump` would dump and that the
extension's own transaction did not insert.

Saving such rows to the quarantine was considered and dropped: every PostGIS target would quarantine 8,500 rows that nobody wrote.
Rows that an application put into an extension table that is not a configuration table are still replaced; `pg_dump` ignores those
too.

**Cost.** Two catalog queries before a copy.

**Test.** `TestCopyChangesNothingInADatabaseThatIsNotEmpty` in `internal/replica`. Without the fix both cases end with 0 of 2
rows.
