# Transaction mode discarded a privileged login trigger's setting

- **Found by** the tester of the gateway fixes, a model.
- **Symptom.** A `SECURITY DEFINER` login trigger turned on `log_statement`, but the session ran without it.
- **Cause.** `DISCARD ALL` removed the value, and the client's role [may not assign it](privileged-login-trigger-ends-every-session.md).
- **Fix.** Such a session takes only a connection that it used last, or a new one. On a new one the trigger has run, and the
  gateway resets only the settings that the session no longer has. If the trigger has assigned another value, the session ends.
- **Cost.** A login at each change of client, for those sessions only.
- **Test.** `TestPooledSessionKeepsTheSettingsOfALoginTrigger` in `internal/gateway`.
