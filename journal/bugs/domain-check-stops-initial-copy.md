# A check that cannot be deferred stopped the initial copy

Found by the tester of the apply fixes, a model. A domain's check held in the client's time zone and failed in UTC, so the chunk with that
row failed at every attempt. A child table did the same with an inherited `NOT VALID` check, after its parent had dropped the column.

**Cause.** The copy drops a table's unstable and `NOT VALID` checks and adds them again at its end. It cannot do so for a domain,
whose constraint would have to be validated, or for a check that PostgreSQL still counts as inherited.

**Fix.** A chunk that a check rejects is loaded again with those checks suspended in its own transaction, as the applier does for a row.

**Cost.** Such chunks cross the link twice and load one at a time. Without a superuser nothing can be suspended, and the copy still
stops; that stays a known issue.

**Test.** `TestCopyLoadsRowsThatFailACheckWhichCannotBeDeferred` in `internal/replica`.
