# A function's variable types passed between clients

Found by the client tester, a model. In transaction mode, with one schema for each tenant, `invoice.amount%TYPE` rounded
12.34 to another tenant's 12.

## Cause

PL/pgSQL resolves declarations once for each backend, and `DISCARD ALL` keeps compiled functions.

## Fix

The pool key includes the session's effective schemas, and the connection on which they change is closed. The role itself
is no part of the key, because `SET ROLE` for each request would then cost a login.

That missed `SET LOCAL` and cost too much, so [another rule](function-types-pass-between-clients-with-set-local.md) has replaced it.

## Cost

Each lasting change of the schemas costs a login, and tenants with different schemas share no connections.

## Test

`TestCompiledFunctionDoesNotServeAClientWithOtherSchemas` in `internal/gateway`.
