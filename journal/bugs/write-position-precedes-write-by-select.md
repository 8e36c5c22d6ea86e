# write_position preceded a write that SELECT had made

- **Found by** the gateway tester, a model.
- **Symptom.** After `BEGIN; SELECT create_order()`, `SHOW lagproof.write_position` returned a position without that row.
- **Cause.** The gateway took the command tag `SELECT` for a read.
- **Fix.** In a transaction that has run a query, it asks the server whether that has a transaction ID. Refusing every such
  `SHOW` would have broken drivers that open a transaction for reads.
- **Cost.** One more round trip in that case.
- **Test.** `TestWritePositionIsRefusedBeforeTheCommit` in `internal/gateway`.
