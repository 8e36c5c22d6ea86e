# RESET ALL cleared application_name for the rest of its transaction

- **Found by** the gateway tester, a model.
- **Symptom.** In transaction mode, a column default stored an empty name after `BEGIN; RESET ALL`.
- **Cause.** The gateway [assigned the name again](reset-all-clears-application-name.md) only after the transaction.
- **Fix.** An assignment follows each such statement: after its Execute, or inside its query string. The gateway hides the
  response. A pipeline waits after `DISCARD ALL`.
- **Not chosen.** The name as a startup parameter would need a pool for each terminal.
- **Limit.** A reset inside a function is mended only after its transaction. A string is not changed after a backslash, where the tokens depend on
  settings. The position of a later syntax error in that string counts the inserted text.
- **No fix for a function.** An assignment after the statement would leave the name empty for the rest of the function and of that
  statement, which can already store it. PostgreSQL resets only to a value of the login, so a complete fix needs the pool for each
  terminal. None was built; `reset_in_function_clears_application_name.sh` in `test/knownbugs` shows the fault.
- **Test.** `TestApplicationNameFollowsAResetAtOnce` in `internal/gateway`.
