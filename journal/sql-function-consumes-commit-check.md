# An SQL function consumed the commit check of a read-only transaction

Found by the tester of the earlier fixes, a model. A session that lagproof cannot signal wrote, made its transaction read-only,
and called a `LANGUAGE sql` function with `SET CONSTRAINTS ALL IMMEDIATE`. After a `promote`, the fenced old primary
acknowledged its commit.

**Cause.** The check took a call for the commit unless the query or the call stack showed `SET CONSTRAINTS`. The frame of an SQL
function has no statement text.

**Open.** `cutover/sql_function_consumes_commit_check.sh` shows it. In a trial the script passed when a call counted as the commit
only if it had no caller, or the caller was a procedure's `COMMIT`. The function then fails in such a transaction, as the plain
statement does. That change is not applied yet.
