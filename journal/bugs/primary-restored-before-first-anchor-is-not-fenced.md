# A backup from before the first anchor was not fenced

Found by the tester of the operator's tools, a model.

**Symptom.** A backup that was taken while `start` waited for its slot restored as an open primary, whatever its age.

**Cause.** A missing anchor was taken to mean that the log belonged to an earlier installation. A new installation needs
empty data directories, so that case does not exist.

**Fix.** A missing anchor proves nothing, and the primary is fenced.

**Cost.** Such a backup cannot be rolled forward.

**Test.** `TestRestoredPrimaryWithoutASlotStaysFenced/backup_without_an_anchor`.
