# A dropped table makes a `regclass` value a mismatch (open)

- **Found by** a model that compared the manual's limits with the code.
- **Symptom.** After `DROP TABLE`, a row whose `regclass` value named that table is a mismatch, although every copy has applied the same log.
- **Cause.** The value is an object ID, which differs between copies. Without its object, each copy prints that number.
- **No fix was tried.** The copies do return different text, so a digest that hid this would prove a false match, and would change `version.Digest`.
  To refuse the statement, the primary would have to read every table with such a column at each `DROP`. To make the copies equal, it would have to
  resend those rows, which needs the same read, and its number can name another object on a replica.
- **Test.** `dropped_regclass_is_false_mismatch.sh`, which is expected to fail.
