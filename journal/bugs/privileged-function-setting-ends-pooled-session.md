# A function's privileged setting ended a pooled session

- **Found by** the tester of the gateway fixes, a model. It was a regression.
- **Symptom.** After a `SECURITY DEFINER` function had run `SET log_statement`, an unrelated statement ended the session with
  57P01.
- **Cause.** The gateway tried to restore the value with the client's privileges.
- **Fix.** As before the regression, a pooled session without a login trigger drops such a value and keeps the others.
- **Open.** The value is lost at the next change of connection. Restoring it would need a `SECURITY DEFINER` function that
  every role may call, which would let each assign any setting. `privileged_function_setting_is_lost.sh` in `test/knownbugs`
  shows it.
- **Test.** `TestPooledSessionContinuesWithTheAssignableSettingsOfAFunction` in `internal/gateway`.
