# One large mismatch delayed every later one

- **Found by** the stress tester, a model.
- **Symptom.** After 9 million rows of one table differed, one row of another table was not listed within two minutes.
- **Cause.** The localizations of a replica wrote to the ledger strictly in order, and at most 128 could wait.
- **Fix.** They are now ordered for each table. One that finds no free slot starts after 45 s anyway, at the latest checkpoint.
  Cursors are still saved in order, and the stored one is uncertain through the latest checkpoint that has written anything.
  A write has at most 4,096 rows. `mismatches --table` starts at the table's first incident and decodes no other table's records.
- **Rejected.** A separate early comparison outside the chain could record a difference that the chain then skips and never retracts.
- **Limit.** Rows of the large table itself are listed in order, and automatic repair waits for the cursor. After 512 late
  starts, about six hours, later checkpoints wait again.
- **Cost.** One ledger write for each differing table instead of one for each checkpoint.
- **Test.** `TestUnfinishedTableDoesNotDelayOtherTables` in `internal/verify`.
