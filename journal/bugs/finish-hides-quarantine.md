# Finish, uninstall and adoption gave up rows that existed nowhere else

Found by the operator tester, a model. `finish` said to shut down a site whose quarantine had a row. The tester also
suspected that `lagproof.lost_change` was dropped unread, which a test confirmed.

**Cause.** Nothing looked at either table before a database was given up.

**Fix.** The refusal for a quarantine (uninstall-deletes-quarantine.md) also covers lost changes. Adoption keeps them,
and the emergency SQL moves them to the quarantine's schema.

**Cost.** After a promotion that lost changes, the operator deletes the exported rows before retiring or unfencing that
site.

**Test.** `TestRemovalKeepsLostChangesAndTheFenceOfAnIncompleteCopy` and
`TestAdoptionKeepsLostChangesAndRefusesUnmanagedTables` in `internal/schema`;
`TestFinishAndUninstallKeepQuarantinedRows` in `test/e2e`.
