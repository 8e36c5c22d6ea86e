# A commit after `RESET ALL` never returned

A regression, found by the tester of the fence's fixes, a model. In a session that lagproof cannot signal, `INSERT; RESET ALL; COMMIT`
used a CPU and grew `lagproof.commit_check` without end.

**Cause.** `RESET ALL` cleared `lagproof.has_commit_check`, so each check at the commit queued another.

**Fix.** The check sets it before it deletes its row.

**Test.** `TestCommitCheckSurvivesAChangeOfSettingsAfterTheWrite` in `internal/schema/fence`.
