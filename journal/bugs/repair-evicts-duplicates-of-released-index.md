# Repair evicts the duplicates of an index that is being dropped

**Found by.** The developer of the replay fixes, a model, by reading.

**How it showed.** `DROP INDEX CONCURRENTLY` was interrupted, and a gap inserted a duplicate. Repair of each row then
evicted the other.

**Cause.** Only the applier asked the primary whether it still enforces the index.

**Fix.** Repair asks too after an eviction. If the primary has released an index, it undoes the write, drops the index
and writes again.

A roll-forward of a restored primary evicted such a row from the primary itself. It has no server to ask, so it keeps both
rows and drops the index, as a promotion does. It records that as a failed statement unless the log drops the index too.

**Cost.** One request for each unique index of a batch that evicts rows.

**Test.** `TestRepairKeepsDuplicatesInAnIndexThatThePrimaryHasReleased` and
`TestRollForwardKeepsTheDuplicatesOfAReleasedIndex`.
