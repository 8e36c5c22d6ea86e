# A formatted unique column in a gap stops the resync

- **Found by** the tester of the repair fixes, a model.
- **Symptom.** A gap updated a row and added a unique column that takes none of the replica's substitute values: a formatted or short text or a large
  identity from a sequence, or a function's random value beside a `serial`. Nothing was damaged, but the resync waited for an operator, and the replica served no reads.
- **Cause.** This is the cost of [keeping sequence values from replacing lost rows](unnegated-sequence-values-replace-lost-rows.md). The statement
  fails on every table that differs from the primary's. The lock that shows the use of a sequence does not tell which default has used it.
- **Open; no change was tried.** These ways to narrow the refusal were rejected by reasoning, because each lets a lost row be evicted again:
  - Refusing only a replica with more rows than the primary had: inserts can make up for a loss.
  - Comparing the keys at the statement: an update reorders the rows, so the copies number them differently, and the primary can lose a page afterwards.
  - Ignoring the lock on a new `serial`'s sequence: a function can read that sequence too.

  Deferring the unique index until the resync ends should be safe, but is a larger change.
- **Test.** `formatted_unique_column_in_gap_stops_resync.sh` shows it.
