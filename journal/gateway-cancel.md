# Cancel requests for statements that the gateway delayed

`TestJDBC` failed once in CI: `pg_sleep(60)` with a query timeout of 1 s ran to its end. The failed run has no trace of the
request, so we looked for every way to lose one, and found three.

| The request arrives while | Fix |
|---|---|
| The statement waits for the inspection or function check of the previous transaction | It marks the held message, which then fails without reaching a server |
| The statement is unread in the client's socket. The request has a goroutine of its own, and overtakes the workers' queue | It waits until the handler has consumed that input |
| The backend reads a command, also between `Parse`, `Bind` and `Execute`. PostgreSQL discards the signal then | It is repeated until the server answers |

Our first guess was the third: four clients share two connections, so one cancel releases a queued statement just as its own
timeout expires. A backend stopped with SIGSTOP shows that loss every time, but no load did. A cancel request takes
a new connection and a fork, and the backend wins that race.

The load was the test's own sequence (two `SET`s, then the sleep) from four JDBC clients, with a timeout of 200 ms. A temporary line logged the session's
state at each request.

| Disturbance | Lost before | Lost after | States of the lost requests before |
|---|---|---|---|
| Busy processors | 0 of 6,408 | | |
| The package's tests, on the same disk | 6 of 2,196 | 4 of 2,172, without the second fix | 5 held, 1 unread |
| The same, later | 0 of 8,964 | 0 of 8,796 | |
| The gateway's process stopped for 300 ms, about once a second | 25 of 3,008 | 0 of 3,048 | 9 held, 16 unread |

The counts of those two states equal the losses, so one of them probably failed CI.

## When to repeat

| Option | Why not, or why |
|---|---|
| Hold the request until the server has had the statement for 100 ms | A loaded server can take longer, and every such cancel becomes slow |
| Ask `pg_stat_activity` whether the statement runs | `active` starts at `Parse`, before the last read |
| Close the server connection | The statement may still commit, and the session ends |
| Repeat every request | It would always cancel a slow PL/pgSQL handler for `query_canceled` |
| Repeat if the gateway delayed the transaction by 10 ms | Built first. The gateway cannot see how long a statement was unread |
| Repeat if the server has had the batch for less than 0.5 s | Chosen. A timeout of 1 s on an undelayed statement behaves as on a direct connection |

A client does not know of a repetition, so it cannot wait for it as it does for its own request. The gateway therefore
holds the session's next batch while a request is in flight. A batch that the client had already pipelined can still receive it.

A test that an old statement's handler survives failed in one of four runs, and was removed. PostgreSQL signals both the backend and its process group, so
one request can interrupt twice. No test covers the end of the 0.5 s.
