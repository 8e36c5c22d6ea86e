# A cancelled BEGIN let the next statement commit

Found by the gateway tester, a model. A JDBC query timeout during a cutover's pause failed only the queued `BEGIN`. The
`INSERT` behind it committed, although the client rolled back.

## Cause

Without a server connection, the gateway failed one batch and reported an idle session. Clients do not check `BEGIN` or
`SET`, which never fail that way on a direct connection.

## Fix

A rejected batch that has `BEGIN` and a statement leaves a failed transaction, as on a direct connection; the gateway
begins and fails one on the next server connection. A rejected `BEGIN` or `SET` without such a statement ends the session.
A rejected Parse of the unnamed statement destroys the previous one, and a refused query string with `BEGIN` also leaves a
failed transaction.

The first version ended the session for every batch with `BEGIN`. `TestJDBC` then failed, because JDBC's default mode sends
`BEGIN` with each first statement and continues after a query timeout. Ending the session only if further input is buffered
would miss a psql script, which sends its next statement after the error.

## Cost

No round trip. A client whose separate `BEGIN` or `SET` fails in the queue loses its connection instead of one statement.

## Test

`TestStatementBehindACancelledBatchDoesNotRunWithoutIt`, `TestRefusedQueryStringLeavesItsTransactionFailed` in
`internal/gateway`.
