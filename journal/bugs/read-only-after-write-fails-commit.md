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

**Attempt for the rest.** A read-only transaction can declare a cursor `WITH HOLD`, whose query runs at the commit. On PostgreSQL 18, a trigger that
declared one let `SET CONSTRAINTS ALL IMMEDIATE` succeed, and its check failed the commit. But after `CLOSE ALL` the transaction committed unchecked, which
trades a refusal for a loss, so it was not adopted. `RESET transaction_read_only` is refused there. A temporary table would have to exist before the change
of mode, and would make `PREPARE TRANSACTION` fail.
