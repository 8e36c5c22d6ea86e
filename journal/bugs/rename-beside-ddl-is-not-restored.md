# A roll-forward does not repeat a rename if the replayed DDL uses the new name

Found by the tester of the latest restore fixes, a model. It is open, but no longer silent.

**Symptom.** A role was renamed after the backup and then created a table. After the roll-forward the old name owned the old tables
and could not log in, the new name could not use them, and `status` named nothing.

**Cause.** The replay creates a role for each unknown name. The rename then failed because the name was taken, and that error was ignored.

**Partial fix.** A rename whose new name is taken keeps the primary fenced, and `status` names it. That also covers two roles that
exchanged their names, and a rename to the name of a dropped role. Once the operator has reassigned the objects of the additional role
and dropped it, the rename is repeated and the primary reopens.

**Cost.** The tester of the latest schema fixes, a model, found that a renamed role with only memberships now needs an operator too if a later
`GRANT` uses its new name. The merge by name had been right for it. An exemption for a role without rows in `pg_shdepend` was not attempted.

**Rejected.** Merging the additional role into the old one: a replayed `REVOKE` or `DROP OWNED` leaves no trace on it, so the old role
would keep privileges that it had lost. A full fix has to rename during the replay, which needs the role OIDs in each captured
statement; it was not attempted.

**Test.** `TestRestoreNamesARenameThatItCannotOrderAgainstReplayedDDL` in `internal/schema`.
`test/knownbugs/testdata/restore/rename_beside_ddl_is_not_restored.sh` shows what remains.
