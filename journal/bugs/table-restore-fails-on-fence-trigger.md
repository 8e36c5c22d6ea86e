# The restore of one table failed at lagproof's trigger

**Found by** the tester of the operator's tools, a model.

**How it showed.** `pg_restore --single-transaction` of a `pg_dump --table` from during the migration restored nothing on the primary.

**Cause.** The new table is fenced when it is created, and the dump then creates the same trigger.

**Fix.** At the start of such a `CREATE TRIGGER`, in the form that `pg_dump` writes, an event trigger drops the existing one. Both are
one statement, after which capture enables the fence as usual. The replicas run it as `CREATE OR REPLACE`.

**Limits.** The statement must begin its query string, as it does with `pg_restore` and `psql`. It locks the table exclusively.

**Test.** `TestDumpOfMigratedTablesIsRestoredOnThePrimary` in `internal/schema`.
