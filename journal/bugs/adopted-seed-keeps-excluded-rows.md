# An adopted seed served stale rows of an excluded table

Found by the operator tester, a model. After a cutover, the new primary served a session token that had been deleted
before `start`.

**Cause.** Adoption corrects only migrated tables, and ignored the others.

**Fix.** Adoption refuses a seed whose excluded table has rows. It does not empty the table, because the rows may be the
only ones.

**Cost.** The operator empties the table first. A table of an extension, or one that lagproof's role cannot read, is not
tested.

**Test.** `TestAdoptionKeepsLostChangesAndRefusesUnmanagedTables` in `internal/schema`.
