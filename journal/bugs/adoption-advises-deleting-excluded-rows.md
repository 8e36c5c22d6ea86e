# Adoption advised emptying a table that may have no other copy

Found by the tester of the operator fixes, a model. Adoption refused a seed with rows in an excluded table, and said only
"Empty it on this copy."

**Cause.** lagproof does not migrate those rows, so a former primary that is used as a seed can have their only copy.

**Fix.** The remedy and the manual say so, and tell the operator to save the rows first.

**Test.** `TestAdoptionKeepsLostChangesAndRefusesUnmanagedTables` in `internal/schema`.
