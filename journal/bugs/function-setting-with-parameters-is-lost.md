# A function's setting with parameters was lost

- **Found by** the tester of the gateway fixes, a model.
- **Symptom.** In transaction mode, a setting that a function assigned by `EXECUTE 'SELECT set_config($1, $2, $3)'` or
  `UPDATE pg_settings` returned to its default.
- **Cause.** The scan of a body found neither form.
- **Fix.** Both count, unless the last argument of `set_config` is the constant `true`.
- **Test.** `TestPooledSessionContinuesWithTheAssignableSettingsOfAFunction` in `internal/gateway`.
