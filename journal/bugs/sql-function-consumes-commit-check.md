# An SQL function consumed the commit check of a read-only transaction

Found by the tester of the earlier fixes, a model. A session that lagproof cannot signal wrote, made its transaction read-only,
and called a `LANGUAGE sql` function with `SET CONSTRAINTS ALL IMMEDIATE`. After a `promote`, the fenced old primary
acknowledged its commit.

**Cause.** The check took a call for the commit unless the query or the call stack showed `SET CONSTRAINTS`. The frame of an SQL
function has no statement text.

**Fix.** A call also counts as the commit only if it has no caller, or the caller is a procedure's `COMMIT`. Allowing no caller at
all would have failed that `COMMIT`.

**Cost.** The function fails in such a transaction, as the plain statement does
(`cutover/commit_check_refuses_read_only_constraints.sh`).

**Test.** `TestFunctionCannotConsumeTheCommitCheckOfAReadOnlyTransaction`.
