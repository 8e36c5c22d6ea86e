# An overwritten mismatch is lost with the agent's disk

**Found by.** The verification tester, a model.

**How it showed.** After the primary's agent lost its disk, `mismatches` was empty and a cutover proceeded with a wrong
row.

**Cause.** The ledger was the only record, and equal copies show nothing to find again.

**Fix.** The verifier keeps the primary's open mismatches, with their diverged rows, in `lagproof.mismatch_backup`. It
restores those that are newer than its ledger before it compares any replica. A row that was overwritten while the agent
was gone therefore ends as `overwritten` too.

**Rejected.** The coordinator as the store: verification must work without a quorum.

**Cost.** Migration 0003. The backup holds 10,000 mismatches, overwritten ones first, and follows the ledger by 100 ms.

**Test.** `TestOverwrittenMismatchOutlivesTheAgentsDisk`.
