# SQL PREPARE on a temporary table failed after a cutover

- **Found by** the gateway tester, a model.
- **Symptom.** The session continued, but each `EXECUTE` failed, although its transaction had created the table again.
- **Cause.** A table with `ON COMMIT DROP` does not exist between transactions, so the target received a placeholder.
- **Fix.** In a session that has a temporary schema, a statement whose table is missing is state that cannot move. A dry run
  names it, and the session ends with 57P01, so that the application connects and prepares again.
- **Not chosen.** Preparing it at the next `EXECUTE` fails if one string both creates the table and executes.
- **Cost.** Each inspection of such a session leaves two errors in the server's log. A statement on a dropped permanent table
  ends that session too.
- **Test.** `TestSQLPrepareOnATemporaryTableIsAMoveBlocker` in `internal/gateway`.
