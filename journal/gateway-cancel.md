# Cancel requests for statements that the gateway delayed

`TestJDBC` failed once in CI: `pg_sleep(60)` with a query timeout of 1 s ran to its end. Four clients share two server
connections there, and their timeouts expire together. The first cancel frees a connection, a queued statement is
forwarded, and its own cancel request follows within a millisecond. A backend discards the signal while it reads a command,
also between `Parse`, `Bind` and `Execute`. On a direct connection the statement would have been running for a second.
An overloaded pool with equal timeouts makes this the usual case, and the statement that escapes holds a connection.

The failed run has no trace of the signal, so this cause is inferred. A test that stops the backend with SIGSTOP loses the
request every time. Reading the code found a second loss, also reproduced: a request was ignored while the statement waited for the
inspection or function check of the previous transaction.

| Option | Why not, or why |
|---|---|
| Hold the request until the server has had the statement for 100 ms | A loaded server can take longer, and every such cancel becomes slow |
| Ask `pg_stat_activity` whether the statement runs | `active` starts at `Parse`, before the last read |
| Close the server connection | The statement may still commit, and the session ends |
| Repeat every request until the server answers | Changes what a PL/pgSQL handler for `query_canceled` sees, even on an idle gateway |
| Repeat only if the gateway delayed the transaction by 10 ms or more | Chosen. It ends with the first error, or when the delayed requests are answered |

A client does not know of a repetition, so it cannot wait for it as it does for its own request. The gateway therefore
holds the session's next batch while a request is in flight. A batch that the client had already pipelined can still receive it.
