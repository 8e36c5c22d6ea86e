# A generation expression was a false mismatch between server versions

- **Found by** the tester of the known issues, a model.
- **Symptom.** From PostgreSQL 15 to 18, a generated column with `xmlserialize` was a permanent schema mismatch.
- **Cause.** The schema digest has the printed expression, and 18 adds `NO INDENT`. Printing 63 expressions on both versions
  showed one more difference: the parentheses in and around `IS DOCUMENT`.
- **Fix.** The digest omits `NO INDENT`, and the parentheses of a table's expressions if one has `IS DOCUMENT`. The scrub
  still compares each generated value with what the primary computes. The stored definition keeps the printed text, so no
  index is rebuilt.
- **Failed attempt.** Removing only the parentheses of the operand left `(x IS DOCUMENT)::text`, which 18 prints without any.
- **Rejected.** Letting the replica parse and print the primary's text would cover any future difference, but digests are
  sealed before the copies talk to each other.
- **Cost.** The schema digest of such a table changes. `version.Digest` was not raised, because every copy would read all
  its tables again. Instead, such a table can be a schema mismatch until every agent is upgraded.
- **Test.** `TestGenerationExpressionsAreEqualAcrossVersions` in `internal/pg/catalog`.
