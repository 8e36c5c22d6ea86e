# The emergency SQL dropped a table in schema lagproof

Found by the tester of the operator fixes, a model. A role named `lagproof` had created a table there under fe3df62. The
script exited with 0 and dropped the only copy of 300 rows.

**Cause.** Only `uninstall` looked for such tables. The script ended with an unconditional `DROP SCHEMA ... CASCADE`.

**Fix.** The script must still open the database, so it moves them to a `quarantine_...` schema and prints each statement. It
also moves enums and domains, whose loss would drop columns.

**Cost.** The script lists lagproof's own tables. It stops before the drop if its role may not move a table.

**Test.** `TestEmergencySQLKeepsMisplacedTables` in `internal/schema`.
