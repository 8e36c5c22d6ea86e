# After a rename, a restored primary regained no new role

Found by the tester of the later fence fixes, a model.

**Symptom.** One role was renamed after the backup and an unrelated one created. The restored primary opened without the new role.

**Cause.** The merge could not tell which missing role was the renamed one, so it created none.

**Fix and test.** [The rename is repeated first](rolled-forward-primary-loses-role-rename.md).
