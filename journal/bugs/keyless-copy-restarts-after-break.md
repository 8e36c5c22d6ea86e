# The copy of a table without a key starts again after a break

- **Found by** the review in [narrowed-promises.md](../decisions/narrowed-promises.md).
- **Symptom.** A break of 3 s after 22 MB of a 30 MB table made more than 50 MB cross the link.
- **Cause.** Page ranges are valid only in one exported snapshot, which the donor releases when its caller disconnects. No log can be applied
  between two such chunks either, so a new round must start again.
- **Attempt.** The donor kept the snapshot for 20 s after a disconnect, and the target repeated a failed chunk within the round. Repeating only
  errors without an RPC code changed nothing (53 MB). Repeating every error let 31 MB cross the link.
- **Why it was not kept.** A disconnect is also the ordinary release, so every export then held a connection and the table's lock on the primary for
  20 s more. DDL would wait for that lock, and the application's queries behind it. A fix needs an explicit release that passes the relay, a
  grace period that ends for a waiting lock, and errors that distinguish a broken link from a refusal.
- **Fix.** Targets hold a lease on the snapshot and release it explicitly. One that is not renewed ends when a statement waits for its lock.
  See [the pipeline](../decisions/bulk-copy-pipeline.md).
- **Test.** `TestLoadOfATableWithoutAKeySurvivesALinkBreak`. The restart of an agent is still open: `keyless_copy_restarts_after_restart.sh`.
