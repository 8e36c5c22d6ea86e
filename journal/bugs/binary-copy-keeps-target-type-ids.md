# Binary COPY sent the target's type IDs

- **Found by** the gateway tester, a model.
- **Symptom.** After a cutover, psycopg 3 silently decoded an array of an enum from `COPY ... TO STDOUT (FORMAT binary)` as bytes.
- **Cause.** The gateway translated the IDs in DataRow messages only.
- **Fix.** In a session whose IDs are translated, the gateway ends the session ahead of a row with a value that reads as an
  array or record with a changed ID. The SQLSTATE is 08007, because the query of a COPY can write.
- **Rejected.** COPY does not describe its columns, so translation would also rewrite a `bytea` that looks like an array.
  Ending the session at every binary COPY would hit exports without such types.
- **Cost.** Such a session must reconnect, as must one whose `bytea` has that form. Its binary rows are buffered whole.
  `clients/binary_copy_of_enum_array_ends_session` in `test/knownbugs` shows that. The first fix did not look inside a
  range or multirange over a composite type.
- **Test.** `TestBinaryCopyNeverSendsTheTargetsTypeIDs` in `internal/gateway`.
