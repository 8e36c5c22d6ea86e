# Each change of search_path cost a login

- **Found by** the tester of the gateway fixes, a model.
- **Symptom.** In transaction mode, 30 requests that set and reset `search_path` ran on 30 backends, in a database without
  functions.
- **Cause.** The first fix for PL/pgSQL's variable types closed the connection at every change of the schemas.
- **Fix.** [The rule that replaced it](function-types-pass-between-clients-with-set-local.md) applies only if a declaration
  depends on the path. The same requests now use one backend.
- **Test.** `TestChangeOfSearchPathCostsNoLogin` in `internal/gateway`.
