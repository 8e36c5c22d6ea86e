# A child without its parent's NOT NULL stopped the initial copy

Found by the schema tester, a model. `start` succeeded, and the child's first NULL failed with 23502 at each retry.

**Cause.** `pg_dump` omits that a child has dropped an inherited `NOT NULL`.

**Fix.** The dump ends with `DROP NOT NULL` for each such column. PostgreSQL 18 cannot hold one, so `check` names the child for that target.

**Test.** `TestRestoreKeepsNullableColumnsOfChildrenAndStopsSequences` in `internal/schema`, and `TestWhatANewerVersionLacksIsNamed`
in `internal/schema/preflight`.
