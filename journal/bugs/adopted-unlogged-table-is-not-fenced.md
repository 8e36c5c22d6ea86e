# An adopted seed's unlogged table had no fence

Found by the operator tester, a model. A seed's table was UNLOGGED after a bulk load. It was adopted, and the replica
acknowledged writes to it.

**Cause.** Adoption skipped each table that it could not fence and publish.

**Fix.** Such a table is an error of the adoption if the primary migrates it.

**Cost.** None.

**Test.** `TestAdoptionKeepsLostChangesAndRefusesUnmanagedTables` in `internal/schema`.
