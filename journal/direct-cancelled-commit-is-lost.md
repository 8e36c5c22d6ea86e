# A failover loses a direct client's cancelled commit

Open; found in the review of [the narrowed promises](narrowed-promises.md) by a model. With the standby down, a cancel ends the wait of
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

## Test

`restore/direct_cancelled_commit_is_lost` in `test/knownbugs`, expected to fail.
