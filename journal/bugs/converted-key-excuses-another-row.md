# A key from before a conversion excused damage in another row

Found by the tester of the resync fixes, a model. A gap updated or deleted a row and converted the key with `USING id + 100`. Damage in
the row that then had that key reached the replicas, and lost rows were deleted from them. A mismatch stayed open.

**Cause.** The replica marked a table as rekeyed only if the converted column was its key during that statement. The mark also discarded
only the updated keys of the WAL, not the deleted ones.

**Fix.** The replica records every column that is converted with `USING`. If one is in the current key, no key of the WAL is evidence,
and an absent row is unknown. A cast of the column to its new type, with `::` or `CAST`, does not count, because it gives the values
that the conversion has without `USING`.

**Cost.** A gap that deletes rows and computes a new key needs an operator.

**Test.** The cases "conversion without a key", "deleted former key" and "key widened with a cast" of
`TestGapNeverLosesOrResurrectsAnAcknowledgedRow` in `test/e2e`.
