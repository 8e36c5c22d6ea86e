# A text argument made a read endpoint refuse a function

- **Found by** the tester of the gateway fixes, a model. It was a regression.
- **Symptom.** A function with `EXECUTE ... USING 'read write'` failed with 25006.
- **Cause.** The scanner read every string up to the semicolon as SQL.
- **Fix.** It stops at `USING`.
- **Test.** `TestArgumentOfDynamicSQLIsNoStatement` in `internal/gateway/sqlscan`.
