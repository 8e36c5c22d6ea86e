# A change of password aborted open transactions

- **Found by** the client tester, a model.
- **Symptom.** In transaction mode, `ALTER ROLE ... PASSWORD` rolled back the role's open transactions, even with the same
  password.
- **Cause.** A new salt makes the gateway's SCRAM keys useless, and it ended those sessions at once.
- **Fix.** Such a session ends after its open transaction. It cannot continue, because the gateway never learns the password.
- **Test.** `TestPasswordChangeLetsAnOpenTransactionCommit` in `internal/gateway`.
