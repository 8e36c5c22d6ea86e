# A cutover fell between a gateway's check and a role statement

A known limit, which the tester of the known issues, a model, reproduced.

**Symptom.** A gateway was stopped while a simple query waited for a lock before its `CREATE ROLE`. A cutover committed, and the old primary then created the role.

**Cause.** Outside a transaction block, the check was a transaction of its own, so nothing kept the fence from closing after it.

| Option | Assessment |
|---|---|
| Execute the check without Sync | On PostgreSQL 18 that begins an implicit block, which a single simple statement does not end. Read in the source; not built. |
| A session-level lock | The gateway must release it after the query, which fails in an aborted transaction and breaks `COPY`. |
| **Only bind the check** | Chosen. The planner runs a function that is declared `IMMUTABLE`, and the client's query continues that transaction. |

**Fix.** After its first check, the gateway binds a second one, whose lock a close waits for like that of any writer.

**Cost.** One more round trip for such a query. The window remains in a query string that sets an isolation level or another transaction mode, which
must precede the check, or that changes a role after its own `COMMIT`. Such a change [blocks the rollback by name](../decisions/statements-without-a-trigger.md).

**Test.** `TestFenceCannotCloseBetweenTheCheckAndTheRoleChange`.

## The remaining window

**Fix.** For such a query the gateway opens another connection, checks the fence there, and keeps that transaction open until the client's has ended. It takes no
snapshot in the client's session, and outlasts the client's `COMMIT`. A session-level lock would have needed a release in an aborted transaction, and `LOCK TABLE` cannot check the epoch.

**Cost.** One login for such a query, which fails if the server has no free connection. If the gateway is killed while the query waits, the statement can still run, but
no client receives its result.
