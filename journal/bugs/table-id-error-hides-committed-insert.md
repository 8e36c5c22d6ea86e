# The error for a changed table ID hid a committed insert

- **Found by** the gateway tester, a model.
- **Symptom.** After a cutover, JDBC's `INSERT` with generated keys failed with 57P01 although it had committed, so a retry repeated it.
- **Cause.** The gateway sees the conflicting table or type ID in the response, when the server already has the statement.
- **Fix.** Such an error has SQLSTATE 08007, and says that the statement may have committed. Errors ahead of a statement keep 57P01.
- **Rejected.** Forwarding the response would let the driver apply its cached column names to another table.
- **Test.** `TestTableIDKeepsItsMeaningOrTheSessionEnds` in `internal/gateway`.
