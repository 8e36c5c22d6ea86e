# nextval succeeded on a replica during its initial copy

Found by the history checker of the history tester, a model. A direct client got a value that a row of the primary already had.

**Cause.** The sequences were stopped only after the last row had been loaded.

**Fix.** The transaction that restores the schema stops them. A copy that an earlier release began stops them when it resumes.

**Test.** `TestRestoreKeepsNullableColumnsOfChildrenAndStopsSequences` in `internal/schema`.
