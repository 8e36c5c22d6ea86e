# A lookup of a column's type was wrong after a cutover

- **Found by** the gateway tester, a model.
- **Symptom.** A client received an enum column, and looked up its type ID only after a cutover. It found no type or another
  one.
- **Cause.** Only parameters and catalog reads counted as learning an ID.
- **Fix.** A session that has received such a column ends with 57P01 at its first read of `pg_type` on another copy.
  Translating its results instead would also have ended sessions that never look at a type ID.
- **Test.** `TestLookupOfAResultsTypeAfterACutoverEndsTheSession` in `internal/gateway`.
