# A replica reported its position after it had deviated

## Found by

Recorded as a limit in the manual, and reproduced by the tester of the known limits, a model.

## How it showed

One transaction created an index and inserted a row. The index failed on the replicas, which showed the row and a
position without the index. A skipped update or a rejected row was served in the same way.

## Cause

The applier passes over what fails so that the stream continues, but the position depended only on the copy's state.

## Fix

The applier's transaction records each table in which it skipped, rejected or evicted a row in `lagproof.deviation`. A trigger on
`lagproof.position` makes the position NULL while that table or `lagproof.ddl_failure` has a row, and invalidates the reads that a
gateway had admitted. The state stays `streaming`, so verdicts and repair work as before. The verifier reports each match to the
replica, which then deletes the deviations up to it.

Since such a failure now costs every region its reads, the script's own trigger is removed too. After a `CREATE INDEX` whose entry
was too large, the agent stores the named columns' LZ4 values with pglz, waits for older snapshots, and retries once.

## Failed attempts

- Entering a resync would have reused more code, but a resync overwrites rows in manual repair mode, and a copy in one is no donor.
- The first version also counted a replaced duplicate key and a delete without a row. The chaos test showed that a repair of
  the primary then stopped the reads of every replica. Both leave the key as the log has it, so they do not count.
- Compressing the values again with pglz cannot save the index within the transaction, because a build also indexes the old row versions.

## Cost and limits

A replica with a failed statement serves no reads until an operator retries it or deletes its row. With a diverged row it serves
none until the whole copy matches, which in manual repair mode needs an operator too. Each commit reads two empty tables, and each
match costs one call and one statement on each replica. A gateway of an earlier release ignores a deviation, and a verifier of one ends none.

## Test

`TestDeviatedReplicaServesNoReadsUntilItIsCorrected` in `test/e2e`, and `TestOnlyAChangeThatLeavesAnotherRowIsADeviation` and
`TestIndexThatFitsOnlyWithPglzIsBuilt` in `internal/replica`. The chaos checker requires a fault for each withheld position.
