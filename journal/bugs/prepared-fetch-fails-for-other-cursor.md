# A prepared FETCH failed for a cursor with other columns

- **Found by** the gateway tester, a model.
- **Symptom.** After a cutover or a change of pooled connection, psycopg's prepared `FETCH` failed with "cached plan must not change result type".
- **Cause.** The gateway compared the columns of every restored statement. PostgreSQL makes no such check for `FETCH`.
- **Fix.** Nor does the gateway.
- **Test.** `TestRestoredStatementHasTheResultCheckOfADirectConnection` in `internal/gateway`.
