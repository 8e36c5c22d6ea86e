# A cancelled BEGIN let the next statement commit

Found by the gateway tester, a model. A JDBC query timeout during a cutover's pause failed only the queued `BEGIN`. The
`INSERT` behind it committed, although the client rolled back.

## Cause

Without a server connection, the gateway failed one batch and reported an idle session. Clients do not check `BEGIN` or
`SET`, which never fail that way on a direct connection.

## Fix

A rejected batch that begins a transaction or assigns a setting ends the session, with the same SQLSTATE. A rejected
Parse of the unnamed statement destroys the previous one, and a refused query string with `BEGIN` leaves a failed
transaction. Ending the session only if further input is buffered was considered and dropped: a psql script sends its
next statement after the error. Imitating a failed transaction would leave clients that do check `BEGIN` inside one.

## Cost

No round trip. Such a client loses its connection instead of one statement.

## Test

`TestStatementBehindACancelledBatchDoesNotRunWithoutIt`, `TestRefusedQueryStringLeavesItsTransactionFailed` in
`internal/gateway`.
