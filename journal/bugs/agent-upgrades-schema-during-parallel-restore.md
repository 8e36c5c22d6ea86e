# An agent upgraded schema `lagproof` in the middle of a parallel restore

Found by the tester of the operator's tools, a model.

**Symptom.** During `pg_restore --jobs` of a copy's own dump, the agent logged an upgrade. The restore failed with dozens of errors,
and the copy never matched again.

**Cause.** A parallel restore loads the tables by size, so `lagproof.identity` comes late. The check for an incomplete restore ran only
once that table had its row. Until then the copy looked like an installation with outdated definitions.

**Fix.** An empty `lagproof.identity` is an incomplete restore too, while `pg_restore` is connected or another table of the schema has
data. A database that was restored with `--schema-only` has neither at first; see [its own entry](schema-only-restore-is-incomplete-forever.md).

**Cost.** One more query for each connection to a database without an identity.

**Test.** `TestRestoreIsIncompleteBeforeItHasLoadedTheIdentity` in `internal/pg/postgres`.
