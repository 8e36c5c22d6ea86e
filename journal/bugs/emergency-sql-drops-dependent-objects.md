# The emergency SQL dropped the application's views and policies

Listed among the known issues, from reading. `DROP SCHEMA lagproof CASCADE` dropped every object that depended on the
schema, including a restrictive policy, and each column of a composite type that the application had created there.

**Fix.** Composite and range types move out like enums. The script drops the fence by itself, so that writes resume,
and then fails with the names of the remaining dependents instead of dropping the schema. It uses the query of `uninstall`.

**Remains.** A function, view or sequence that the application created inside the schema, which only a copy without
event triggers permits, is dropped if nothing outside depends on it.

**Test.** `TestEmergencySQLKeepsDependentObjects` in `internal/schema`.
