# A cutover enabled a disabled foreign key

Found by the schema tester, a model. `DISABLE TRIGGER ALL` had turned off an `ON DELETE CASCADE` before `start`. After the cutover
the same `DELETE` removed 50 invoices.

**Cause.** `pg_dump` does not reproduce the state of internal triggers, and the comparison skipped them. A function in
`pg_catalog` was likewise neither copied nor compared.

**Fix.** The comparison has the internal triggers that are not enabled normally, by table, and the functions that were created in
`pg_catalog`. A difference blocks the cutover by name. The state is not copied: that needs a superuser, and the operator should
decide whether a disabled constraint is intended.

**Cost.** Such a database needs one correction or acceptance before a cutover.

**Test.** `TestDisabledForeignKeyTriggersAreNamed` and `TestFunctionInTheSystemCatalogIsNamed` in `internal/schema`. Without the
fix neither has a condition.
