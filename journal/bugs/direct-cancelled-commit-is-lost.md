# A failover loses a direct client's cancelled commit

Open; found in the review of [the narrowed promises](../decisions/narrowed-promises.md) by a model. With the standby down, a cancel ends the wait of
a direct client's commit. PostgreSQL reports success with a warning, and a failover loses the row.

## Why no fix is possible without a server module

A fix must withhold the acknowledgement, keep the wait from ending, or have the commit elsewhere by then.

- **Withhold it.** `SyncRepWaitForLSN` runs after the commit record is flushed. On a cancel it clears the request, warns and returns; no
  setting changes that. Every trigger, deferred or not, has run before that record, and no SQL runs between it and the response.
  lagproof is not on a direct connection's path. An agent that terminates the backend acts after the response has left.
- **Keep the wait.** Revoking `pg_cancel_backend` binds neither a superuser nor the client's own cancel request, which needs no privilege.
- **Have it elsewhere.** A trigger could wait for a live standby before the commit. That shortens the window, but the standby can fail
  just after the check, and the commit record does not exist before it. Waiting for the log instead has the same gap, and the wait can
  be cancelled in the same way.

Refusing every direct write would end the loss, and with it the migration of an application that has yet to move to a gateway.
[A gateway does not acknowledge such a commit](cancelled-commit-retry-on-other-gateway.md).

## Logging the commit without the standby

A log store can read the commit from the slot, and a cancelled wait makes its transaction visible, so the store could log exactly
those transactions and roll the promoted standby forward. This was worked out and not built. A primary whose host is cut off from the
standby has cancelled waits as a matter of course, because drivers cancel on a timeout, also through a gateway. Its store would log
them while the other store continues the log on the promoted standby. On its return the two logs would diverge, which fences the
healthy primary until an operator acts. The commit would still be lost if the primary died before the store had read it.

## What changed: the loss is reported

Each log store polls the standby's progress on its lease connection. While the standby is absent or more than 1 s late, it saves the
primary's timeline and flushed LSN. If a later timeline begins before that LSN, the store logs an error with the discarded range, and
`status` warns for a day. `verify` still matches, because the copies are equal.

The warning cannot name rows, and also appears if only unacknowledged commits were discarded. It is missing if no store was running,
or if the standby failed less than one poll (250 to 500 ms) before the primary. Without an observer no report is possible: the survivors
are then in the same state whether or not the commit happened.

**Cost.** One query at each poll of the lease, and one small file write at each while the standby is absent.

## Test

`TestFailoverIsReportedIfItDiscardsACancelledCommit` in `internal/changelog`, and `restore/direct_cancelled_commit_is_lost` in
`test/knownbugs`, expected to fail.
