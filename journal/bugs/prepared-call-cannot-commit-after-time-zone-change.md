# A prepared CALL could not commit after a change of TimeZone

- **Found by** the tester of the gateway fixes, a model. It was a regression.
- **Symptom.** On PostgreSQL 18 in transaction mode, the procedure's `COMMIT` failed with 2D000.
- **Cause.** The gateway assigned the literals' settings in the client's batch. After an Execute, that version is in an
  implicit transaction block.
- **Fix.** If the client has no transaction and no portal yet, `BEGIN` and `COMMIT` follow the gateway's statements. They
  also follow those ahead of a Parse, because asyncpg sends no Sync after it, and a later Query would not commit.
- **Cost.** Such a Parse or `CALL` in a pipeline waits for the earlier batches.
- **Test.** `TestStatementWithADateLiteralOpensNoTransactionBlock` in `internal/gateway`.
