# current_setting($1) returned an old write_position

- **Found by** the gateway tester, a model.
- **Symptom.** After `SHOW lagproof.write_position` and a commit, a read with the name as a parameter returned the earlier position.
- **Cause.** The gateway assigned the setting for the session, and only ahead of the reads that its scanner recognizes.
- **Fix.** The value ends with its transaction. Inside a block the assignment is local; otherwise the gateway resets it before
  the next batch. An unrecognized read returns `unknown`, as it does in a new session.
- **Cost.** One more round trip after such a `SHOW` outside a block.
- **Test.** `TestWritePositionDoesNotOutlastItsTransaction` in `internal/gateway`.
