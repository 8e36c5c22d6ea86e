# Idle connections exhausted a role's limit

- **Found by** the client tester, a model.
- **Symptom.** In transaction mode with `CONNECTION LIMIT 20`, 30 of 50 pairs of short-lived clients were refused.
- **Cause.** Each login added an idle connection to the pool, and none was closed for a new one.
- **Fix.** If the server refuses a connection for a limit, the gateway closes an idle one of that role and tries again.
- **Cost.** Such a login takes at least 50 ms longer. Another gateway's idle connections still count until they expire.
- **Test.** `TestIdleConnectionsYieldToALoginAtTheLimitOfItsRole` in `internal/gateway`.
