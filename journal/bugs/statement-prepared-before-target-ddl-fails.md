# A statement that was prepared just after DDL failed after a cutover

- **Found by** the gateway tester, a model.
- **Symptom.** In session mode, DDL changed a result shortly before the pause, and a statement was prepared after it. After
  the cutover that statement failed with 0A000.
- **Cause.** The move parsed it on the target before the target had applied the DDL, and repeated only a Parse that failed.
- **Fix.** The move describes each statement on both connections. If names, types or type modifiers differ, it prepares the
  statement again in its next step. A statement that awaited this and that the client had deallocated kept its name on the
  target; it is now closed.
- **Cost.** A Describe for each statement, in the same round trip. A statement that differs is parsed after the fence opens.
- **Open.** A description has no collation, so DDL that changes only that still fails the statement
  (`statement_prepared_before_target_collation_fails.sh`). Preparing every statement in the last step would cover it, but
  would lengthen every session's pause; that was not tried.
- **Test.** `TestStatementThatTheTargetPreparedBeforeItsDDLIsPreparedAgain` in `internal/gateway`.
