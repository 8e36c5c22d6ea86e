# Function types passed between tenants for a table named like a built-in type

- **Found by** the tester of the gateway fixes, a model. It was a regression.
- **Symptom.** In transaction mode, a variable of `line.amount%TYPE` stored 12.34 as 12.
- **Cause.** The gateway ignored every name of a type in `pg_catalog`, but `%TYPE` and `%ROWTYPE` resolve a relation.
- **Fix.** Only a relation of `pg_catalog` hides such a name.
- **Test.** `TestFunctionTypesOfATableWithABuiltInTypesNameStayWithTheirClient` in `internal/gateway`.
