# A commit failed after `SET TRANSACTION READ ONLY`

A regression, found by the tester of the fence's fixes, a model, in a session that lagproof cannot signal and that had written.

**Cause.** The deferred check deleted its row of `lagproof.commit_check`, which a read-only transaction cannot.

**Fix.** There it checks the epoch and leaves the row.

**Cost.** Each such transaction leaves about 30 bytes in that unlogged table. `SET CONSTRAINTS ALL IMMEDIATE` after the change of mode
still fails, because no other check could be queued for the commit: `cutover/commit_check_refuses_read_only_constraints`.

**Test.** `TestCommitCheckSurvivesAChangeOfSettingsAfterTheWrite` in `internal/schema/fence`.

The tester of this fix, a model, found that the word "constraints" anywhere in the query still failed the commit. `IMMEDIATE` must
now follow it (`TestDeferredConstraintsDoNotFailAReadOnlyCommit`).
That test first joined the query and the call stack without a space, so a final `IMMEDIATE` was no word and used up the commit check.
`commit_check_refuses_read_only_constraints.sh` showed it.
