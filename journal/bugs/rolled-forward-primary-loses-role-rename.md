# A rolled-forward primary lost the rename of a role

Found by the tester of the later restore fixes, a model.

**Symptom.** Neither name could use the role's tables until an operator repeated the rename.

**Cause.** The record of the roles had only names, so a rename looked like a drop and a creation.

**Fix.** The record also has the name of each role OID. Before the merge, the primary renames each role whose OID has another name in
the later record, and rewrites the backup's record as if it had had that name. OIDs are compared only within one epoch and between two
restores, because a dump or an abandoned history can give an OID to another role.

**Limits.** The operator still repeats the rename if the backup has a change of that role that was not yet recorded, if two roles
exchanged their names, or if [replayed DDL uses the new name](rename-beside-ddl-is-not-restored.md) or a reused one.

**Cost.** Each export of the roles lists their names once more.

**Test.** `TestRestoredPrimaryRepeatsTheRenamesOfItsRoles` in `internal/schema`. The case of a renamed owner in
`TestRestoreNamesTheRoleChangesThatItCannotRepeat` now has such an unrecorded change.
