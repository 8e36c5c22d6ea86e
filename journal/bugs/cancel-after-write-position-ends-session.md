# A cancellation after a write position ended the session

- **Found by** the tester of the gateway fixes, a model. It was a regression.
- **Symptom.** `pg_cancel_backend` after `SHOW lagproof.write_position` ended the session with 08006.
- **Cause.** The gateway took any error of its own `RESET` for a lost connection. The test also showed that a cancellation of
  its `SET` made `SHOW` return `unknown`.
- **Fix.** It repeats a cancelled `RESET`. It waits for the `SET` ahead of a Query message, and fails that message with the
  same error.
- **Cost.** One more round trip for a position in the simple protocol.
- **Test.** `TestCancellationOfAnInjectedStatementFailsOnlyItsBatch` in `internal/gateway`.
