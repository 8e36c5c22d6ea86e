# A hidden pg_control_system stopped every gateway

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** With `EXECUTE` on that function revoked from PUBLIC, `start` succeeded and no gateway served a login.
- **Cause.** The gateway identifies a server with it, as the scrub and the failover check do, and `check` did not test the
  privilege.
- **Fix.** `check` and `start` refuse such a role, and print the `GRANT`.
- **Test.** `TestRemediesGiveARoleTheRequiredPrivileges` in `internal/schema/preflight`.
