# Continuous DDL blocks a cutover

- **Found by** the gateway tester, a model.
- **Symptom.** With about seven DDL statements a second, `cutover` is refused until its timeout: "the table definitions are
  being read". Nothing is lost.
- **Cause.** A checkpoint is comparable only if the catalog has been read since the last DDL.
- **Open.** No fix was tried.
- **Test.** `continuous_ddl_blocks_cutover.sh` in `test/knownbugs`.
