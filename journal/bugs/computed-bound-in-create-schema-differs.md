# A computed bound inside CREATE SCHEMA differed

**Found by** the tester of the changes to replay, a model.

**How it showed.** A partition `FROM (now())` that was an element of `CREATE SCHEMA` was a schema mismatch.

**Cause.** Only a statement on one table had its bound replaced.

**Fix.** Each bound clause gets the bound of the partition that was created at the same index, if their counts are equal.

**Test.** `TestReplayUsesThePrimarysPartitionBound` in `internal/schema`.
