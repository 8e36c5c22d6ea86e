# Two columns changed places in a cutover

Found by the schema tester, a model. One `ADD COLUMN` failed on the replicas, a second succeeded, and the operator ran
`retry_failed_ddl()`. After the cutover an `INSERT` without a column list stored the payee as the payer.

**Cause.** The comparison left the columns of ordinary tables to verification, which sorts them by name.

**Fix.** The order of the columns of every table is compared, and a difference blocks the cutover by name.

**Cost.** One more property for each table in the comparison.

**Test.** `TestColumnOrderIsNamed` in `internal/schema`. Without the fix there is no condition.
