# Another gateway acknowledged the retry of a cancelled commit

Found by the tester of the known issues, a model. With the standby down, `pg_cancel_backend` ended a commit's wait.
`INSERT ... ON CONFLICT DO NOTHING` through another gateway succeeded, and a failover lost the row.

## Cause

Only the gateway that saw PostgreSQL's warning doubted the server's commits.

## Fix

Every response that ends a transaction waits until the synchronous standbys have flushed the WAL that the primary had
flushed after that response. One poll at a time serves all waiting sessions. The tracking of warnings and of
`client_min_messages` is gone.

Exempting reads was considered and dropped, because `SELECT record_payment(1)` can be such a retry. Comparing snapshots
would keep reads alive while the standby is down, but only until the next asynchronous commit or abort, so its behaviour
would be arbitrary. A synchronous commit for each check would write WAL for every read; it remains only for a role
without `pg_read_all_stats`, before the migration starts.

The first version ended working sessions with 08007 when the gateway had no file descriptor for the poll's connection.
The poll now uses the monitor connection whenever its own is refused (`TestCommitsAreConfirmedWhileNoNewConnectionCanBeOpened`).

## Cost

While `synchronous_standby_names` is set, the end of each transaction on the primary endpoint, including each autocommit
read, leaves the event loop and waits for a shared round trip to the primary: the rest of the running poll and one more.
Under concurrent writes it also waits for the standby to flush them, which takes further polls. Without that setting,
there is one poll a second. While the standby is down, reads and sessions with `synchronous_commit = off` wait too, and
end with 08007 after 30 s; after a crash of the primary, so do commits that were awaiting the check.

## Test

`TestCancelledCommitIsAcknowledgedByNoGateway` in `internal/gateway`.
