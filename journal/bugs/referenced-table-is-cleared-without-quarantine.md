# A referenced table is cleared without quarantine

- **Found by** the tester of the repair fixes, a model.
- **Symptom.** A gap gave a table that a foreign key references a new key with a volatile default, and the primary then lost a page. The replica deleted
  the last copy of 107 rows, and `repair` named a quarantine that was empty.
- **Cause.** The rows of a referenced table must stay until the statement has validated its foreign keys. `quarantine_table_rows` deleted what it
  saved, so it was skipped for such a table, which was then cleared anyway. A referenced table without a key had the same fault.
- **Fix.** `quarantine_table_rows` copies the rows of a referenced table.
- **Cost.** The quarantine needs space for those rows.
- **Test.** `TestReferencedTableIsQuarantinedBeforeItIsCleared`.
