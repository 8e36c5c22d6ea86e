# The gateway acknowledges an asynchronous commit before it is flushed

Found by a model's history checker, with a failover under load on PostgreSQL 18, and then shown with a script. Fixed.

**How it showed.** A client of the gateway ran an `INSERT`, `SET LOCAL synchronous_commit = off` and `COMMIT`. The commit was acknowledged, and no copy had the row
after the failover.

**Cause.** The gateway waits until the standby has the WAL that the primary had flushed, which need not include an asynchronous commit. The fence raised the setting again
at the commit only for direct sessions: `lagproof.needs_standby_check` exempted a gateway's.

**First fix.** Without that exemption the script passed, and with it it failed. That gives every writing
transaction of a gateway a deferred trigger, which cost direct writes about 15%, and the limits that the README lists for that trigger.

**Not chosen.** Waiting for the primary's insert location would make each transaction wait for the WAL writer whenever any other WAL is unflushed.

**Test.** `TestCommitWaitsForTheStandbyAfterTheSettingIsLowered`.
