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
holds the session's next message while a request is in flight.

## Faults of the first version

| Fault | Fix |
|---|---|
| With a round trip of 150 ms, one request failed both batches of a pipeline in 40 of 40 runs. The repetition left before the first error had returned | The interval starts when the first request is complete, and no request is repeated while the server has several batches. 4 of 40 remain, each with one cancel connection (see below) |
| On a read endpoint, the repetition reached a batch that the client had sent after its request | It ends when a later batch is forwarded |
| Only a new batch waited for a request in flight, so a statement after `Flush` did not | Every request message waits |
| A request was lost if the gateway had to prepare the statement again. The response to its own `Describe` ended the repetition before `Bind` was sent | The repetition continues while the gateway holds a message |
| A request for a statement that waited within a transaction reached the idle backend | It waits until the statement is forwarded |

The first fix has a cost: if the backend discards the signal for a pipeline's first batch, that batch runs on, as on a direct connection.
A statement that joins an unanswered batch can still receive a repetition.

## Tests

PostgreSQL signals both the backend and its process group, so one request can interrupt twice. On a direct connection, a handler for
`query_canceled` was itself cancelled in 3 of 200 runs. A test that an old statement's handler survives therefore failed in one of four runs.
The tests now count cancel connections at a proxy that forwards none of them, which also covers the end of the 0.5 s.

## Details omitted from the manual

### Cancelled commits

If a commit's wait for the synchronous standby is cancelled, PostgreSQL reports success and shows the rows, although a failover can
still lose them. The gateway therefore forwards no cancel request to such a wait. It ends the session with 08007, the
transaction keeps its locks, and a retry waits for it. To see the wait, lagproof's role must be a superuser or have `pg_read_all_stats`.

A wait that ends all the same, for example by `pg_cancel_backend`, was first detected by its warning.
[The standby's flush position](../bugs/cancelled-commit-retry-on-other-gateway.md) has replaced that.
