# `RENAME CONSTRAINT` made a `regclass` value look damaged

- **Found by** the tester of the fixes to verification, a model.
- **Symptom.** After a primary key was renamed, the scrub reported the rows that named its index as damaged.
- **Cause.** The statement renames the index too, and the count of renames knew only `RENAME TO` and `SET SCHEMA`.
- **Fix.** It counts `RENAME CONSTRAINT` under the constraint's former name.
- **Variant.** The tester of this fix, a model, showed the same with `ADD CONSTRAINT ... USING INDEX`, which is now counted too, and read that a
  leading comment made the first version count `RENAME CONSTRAINT` for every name.
- **Cost.** A table whose values contain that name is read again. No digest changed.
- **Test.** `TestRenameCountsIdentifyTheFormerName` in `internal/pg/catalog`.
