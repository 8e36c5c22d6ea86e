# A DO block made a read endpoint writable

- **Found by** the gateway tester, a model.
- **Symptom.** `COMMIT; SET TRANSACTION READ WRITE` in a block let `nextval` advance the primary's sequence.
- **Cause.** The scanner looked for `READ WRITE` only in top-level statements.
- **Fix.** A block or function with those words is refused with 25006.
- **Test.** `TestViewOrBlockCannotMakeAReadEndpointWritable` in `internal/gateway`.
