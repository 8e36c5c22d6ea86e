# A cutover ended the sessions of roles without set_config

- **Found by** the gateway tester, a model.
- **Symptom.** After `REVOKE EXECUTE ON FUNCTION set_config FROM PUBLIC`, a cutover ended every ordinary session.
- **Cause.** The gateway reads and restores settings with that function, as the client's role.
- **Fix.** The cutover is refused before its pause, with the `GRANT`. Restoring with `SET` instead would need each setting's
  rules for quoting lists.
- **Second fix.** In session mode a read endpoint reads only its two settings, which needs no `set_config`.
  `TestReplicasReadEndpointRefusesWhatItCannotKeepCurrent` covers that.
- **Still open.** In transaction mode, such a role's `SET` ends its session. A fix needs a
  second form of six queries, or `SET` in all of them, whose quoting of lists could silently change every client's `search_path`.
- **Test.** `TestCutoverIsRefusedWhileARoleCannotCallSetConfig` in `internal/gateway`.
