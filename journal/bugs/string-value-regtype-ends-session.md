# The string 'pg_type' ended a session after a cutover

- **Found by** the gateway tester, a model.
- **Symptom.** A session that had received an enum column ended with 57P01 at a query with `'pg_type'` or `'regtype'` as a value.
- **Cause.** The scanner compared strings as well as identifiers with those names.
- **Fix.** A string counts only in procedural code and in the argument of a function that runs SQL.
- **Open.** A column of that name still ends the session (`column_named_regtype_ends_session.sh`). Tokens do not tell it from
  the type in every position, and a missed cast would give a wrong type ID. No fix was tried.
- **Test.** `TestStringValueIsNoReadOfTheTypeCatalog` in `internal/gateway/sqlscan`.
