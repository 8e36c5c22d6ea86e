# The retry with pglz missed a renamed column

**Found by** the tester of the changes to replay, a model.

**How it showed.** A transaction that renamed a column of long values and made it unique left a failed statement on a replica.

**Cause.** The applier looked the new name up after it had rolled the rename back.

**Fix.** It resolves the table's OID and the column's number before the rollback.

**Test.** `TestIndexOnARenamedColumnThatFitsOnlyWithPglzIsBuilt` in `internal/replica`.
