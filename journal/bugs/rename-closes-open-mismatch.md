# A rename leaves a false overwritten mismatch

**Found by.** The verification tester, a model.

**How it showed.** After `ALTER TABLE ... RENAME` and a repair, the mismatch under the old name stayed open as
`overwritten`.

**Cause.** The ledger took a name that no copy has for an equal table.

**Fix.** The index keeps the former names of a table. If the renamed table still has the wrong row, the old mismatch is
deleted, because the row is reported again under the new name.

**Cost.** None. A rename together with a rebuild of the table's digests still ends as `overwritten`.

**Test.** `TestReplicasOutvoteAPrimaryThatWasIndexedAgainWithThem`.
