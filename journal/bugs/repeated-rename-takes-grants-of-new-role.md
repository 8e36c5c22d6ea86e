# A repeated rename gave a retired role the grants of its successor

Found by the tester of the latest restore fixes, a model. It was a regression of
[the fix that repeats renames](rolled-forward-primary-loses-role-rename.md).

**Symptom.** After the backup, a role was renamed, and a new role with its old name got a grant. The rolled-forward primary gave that
grant to the renamed role, and `status` named nothing.

**Cause.** The roll-forward replays all DDL with the backup's role names and repeats the renames afterwards. The log does not show
whether a statement came before a rename or after it.

**Fix.** `lagproof.create_missing_role`, which sees each role name of a replayed statement, records those names in
`lagproof.restored_access` while the fence is held. A rename is not repeated if its old name is among them and belongs to another role
later. The merge skips both names, the primary stays fenced, and `status` names the rename. If the operator accepts the loss, the
replicas name the role. A comparison of `pg_shdepend` was rejected, because it misses a change of an existing grant.

**Cost.** Such a restore needs an operator, even if the statement came before the rename.

**Limit.** The record has only the last names, so a role that took the old name and lost it again before the restore is not detected.
Its grants go to the renamed role, and `status` then names each relation whose privileges differ on a replica.

**Test.** `TestRestoreNamesARenameThatItCannotOrderAgainstReplayedDDL` in `internal/schema`.
