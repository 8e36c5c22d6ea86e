# SQL EXECUTE misses the statement of a Parse message in transaction mode

- **Found by** the gateway tester, a model.
- **Symptom.** `EXECUTE name` fails with 26000 once the session has changed its server connection.
- **Cause.** The gateway restores a statement only for a Bind or Describe message.
- **Open.** No fix was tried. A restoring Parse can fail, and the server would then skip the client's Query until a Sync that
  the client never sends, so it needs a failure path of its own.
- **Test.** `pooled_execute_misses_parsed_statement.sh` in `test/knownbugs`.
