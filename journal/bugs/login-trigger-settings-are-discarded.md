# Transaction mode discarded a login trigger's settings

- **Found by** the gateway tester, a model.
- **Symptom.** A login trigger assigned a restricted role, but every statement ran as the login role.
- **Cause.** A pooled session began without settings, and its first transaction ran `DISCARD ALL`.
- **Fix.** If the database has a login trigger, the gateway reads the settings of the login's connection as the session's
  own.
- **Cost.** Two more round trips for each such login.
- **Test.** `TestPooledSessionKeepsTheSettingsOfALoginTrigger` in `internal/gateway`.
