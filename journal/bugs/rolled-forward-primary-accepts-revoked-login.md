# A rolled-forward primary accepted a revoked login

Found by the tester of the later restore fixes, a model. A backup had a `LOGIN` that lagproof had not recorded yet, and that was revoked
later. The primary reopened with it, and `status` only named it. A password that had been rotated twice had the same fault.

**Cause.** Such a value differs from the backup's record, as does one that an operator sets between the restore and its fence. It was
kept in both cases.

**Fix.** It is still not overwritten, but if it can admit a client, the primary stays fenced and `status` names it. The operator
repeats the revocation, or accepts its loss.

**Rejected.** A history of superseded values in the record would decide most cases without an operator, but would revoke a `LOGIN` that is
granted again after the restore. The `xmin` of the role's row needs a superuser, and the restored server reuses transaction IDs.

**Cost.** If any role changed after the backup, a login, attribute or membership that is added between the restore and its fence also
waits for the operator. `restore/revoked_login_in_backup_needs_operator` in `test/knownbugs` shows the wait.

**Tests.** `TestRestoreNamesTheRoleChangesThatItCannotRepeat` and `TestRoleChangeBetweenARestoreAndItsFenceIsKept` in `internal/schema`.
