# An owner's deferred trigger ran as lagproof's role

## Found by

Recorded as a limit in `user-code.md`, and reproduced by the tester of the known limits, a model.

## How it showed

A check function queued a deferred trigger on a temporary table. It fired at the applier's commit, as a superuser.

## Cause

The function runs as the owner, but in lagproof's session, where a deferred trigger, a held cursor or a replaced
prepared statement runs later as the session's role.

## Fix

After each call as an owner or as a statement's author, lagproof closes held cursors, deallocates statements from
`PREPARE`, and drops the deferrable triggers of its temporary tables. Such a trigger on a written permanent table fails
the call. Prepared statements survive a rollback, so they are removed after an error too.

Reading the code showed one more route. The `SECURITY DEFINER` functions that run a statement as an owner or as an author
were executable by `PUBLIC`, so one owner's code could call another's, or a superuser's. Only their owner may now.

## Not chosen

A second, unprivileged login role would be safe by construction, but a source transaction must stay one transaction
across the tables of all owners. `SET CONSTRAINTS ALL IMMEDIATE` would also fire lagproof's own deferred triggers, and a
trigger can defer another.

## Cost and limits

Each such call has a subtransaction and three catalog queries more; we did not measure that. This is a list of routes,
not a sandbox. An owner who adds an index or a cast on the primary between a reader's look at the definition and its
read can still have a function called as lagproof's role on a standby, in a repair and in the copy's row estimate. The other reads
hold an advisory lock that such DDL waits for.

`replay/new_index_function_runs_as_lagproof_in_repair` shows it for a repair, which loads the definition and then waits for the table's lock.
No fix was tried. The repair reads and writes on several connections and inside its marker's transaction, and an advisory lock does not reach a standby.

## Test

`TestOwnerCodeNeverRunsAsTheAppliersRole` in `internal/replica`.
