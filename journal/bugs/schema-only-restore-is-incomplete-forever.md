# After a restore of only the schema, `status` said to wait for `pg_restore`

Found by the tester of the latest restore fixes, a model. The message was a regression of
[the fix for parallel restores](agent-upgrades-schema-during-parallel-restore.md).

**Symptom.** A replica was replaced by a restore of its `pg_dump --schema-only`. `status` kept saying to wait until `pg_restore` had ended.

**Cause.** A database with an empty `lagproof.identity` and data in another table of that schema counts as an incomplete restore, and
had the same remedy as one that lacks its triggers. The data probably comes from the agent's first upgrade of the schema.

**Fix.** An empty `lagproof.identity` has its own remedy: create the database again. So has an empty `lagproof.position`, which
is the error if no table has data. Such a replica is still not copied again by itself.

**Test.** `TestRestoreIsIncompleteBeforeItHasLoadedTheIdentity` in `internal/pg/postgres`, and `TestEmptyPositionTableNamesTheRemedy`
in `internal/schema/control`.
