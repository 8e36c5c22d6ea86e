# A partition's own identity column stopped a newer target

Found by the schema tester, a model. `start` succeeded, and the restore on PostgreSQL 18 failed at each retry.

**Cause.** From version 17 on, a partition cannot have its own identity. `check` did not know this difference.

**Fix.** `check` and `start` name the partition. Dropping the identity on the target would change what an insert into the partition
does. They also name a column that is generated in only one of parent and child, which version 16 rejects.

**Cost.** The operator must change such a table on the source first.

**Test.** `TestWhatANewerVersionLacksIsNamed` in `internal/schema/preflight`.
