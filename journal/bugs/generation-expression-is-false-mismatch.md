# A generation expression is a false mismatch between server versions

- **Found by** the tester of the known issues, a model.
- **Symptom.** From PostgreSQL 15 to 18, a generated column with `xmlserialize` is a permanent schema mismatch.
- **Cause.** The schema digest has the printed expression, and 18 adds `NO INDENT`. Printing 63 expressions on both versions
  showed one more difference: the parentheses in and around `IS DOCUMENT`.
- **Fix, undone.** The digest omitted `NO INDENT`, and the parentheses of a table's expressions if one had `IS DOCUMENT`. The
  copies matched, but the schema digest of such a table differed from that of fe3df62, so equal copies could be a mismatch
  during a rolling upgrade. A changed digest must raise `version.Digest`, and that makes every copy read all its tables again.
- **Failed attempt.** Removing only the parentheses of the operand left `(x IS DOCUMENT)::text`, which 18 prints without any.
- **Rejected.** Letting the replica parse and print the primary's text would cover any future difference, but digests are
  sealed before the copies talk to each other.
- **Open.** Restore the fix with the next raise of `version.Digest`. A second, normalized digest beside the first would need no
  raise, but the verdict, localization, the scrub, promotion and the signed report each compare the first. It was not built.
- **Test.** `generation_expression_is_false_mismatch.sh` shows the fault.
