# A privileged login trigger ended every pooled session

- **Found by** the tester of the gateway fixes, a model. It was a regression.
- **Symptom.** A `SECURITY DEFINER` login trigger set `log_statement`, and the first statement of each session ended it.
- **Cause.** The gateway restored that setting as the client's role.
- **Fix.** It omits the settings that the role may not assign.
- **Limit.** The session runs without them. Only a backend that is never reset could keep them, which is session mode.
- **Test.** `TestPooledSessionKeepsTheSettingsOfALoginTrigger` in `internal/gateway`.
