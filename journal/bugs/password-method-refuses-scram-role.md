# The method password refused a role with a SCRAM verifier

- **Found by** the gateway tester, a model.
- **Symptom.** The role could log in directly, but not through the gateway.
- **Cause.** The gateway chose SCRAM by the verifier, and then had no password for the server.
- **Fix.** If the server asks for the cleartext password, the gateway asks the client for it and logs in again.
- **Cost.** Two server logins for each such client.
- **Test.** `TestRoleWithAVerifierLogsInUnderTheMethodPassword` in `internal/gateway`.
