# A primary that was rolled forward accepted a disabled login

Found by the tester of the known issues, a model.

**Symptom.** A role that had been disabled after the backup logged in to the reopened primary and wrote.

**Cause.** The log has no roles. The replicas kept the later state and named the difference, but nothing could tell which
side was later, so nothing was copied back.

**Fix.** The primary stores the digests of its roles and settings, with a rising version, before it exports a changed
state (`lagproof.exported_access`). A backup therefore holds the record of its own time, and each replica the last one
that it received. Before the fence reopens, the log store merges the latest of those into the primary, with the backup's
record as the common ancestor:

| Changed in the replica's record | Changed on the primary | Result |
|---|---|---|
| Yes | No | The change is repeated. A replica's value is used only if its digest is the recorded one. |
| No | Yes | The replicas adopt it. |
| Yes | Yes | Nothing is overwritten, and `status` names it. |

If a value of the backup must go and cannot be replaced, or the backup has no record (an earlier release, a dump), the
primary stays fenced until the operator repeats the change or accepts the loss.

**Rejected.** Putting the changes into the log would need no replica, but would show password verifiers to every other
consumer of the WAL. Letting the more restrictive value win does nothing for a password. Waiting for a replica's answer
would stop writes after an asynchronous failover during a link break.

**Cost.** One row write on the primary for each observed change. A recovery waits up to 2 s more for the replicas.

**Not solved.** A change that neither a reachable replica nor [a log store](disabled-login-works-until-replica-returns.md) has received is unknown when the primary reopens. A replica that
returns supplies it, unless the primary has exported another change meanwhile; it is then named. A change of the last 5 s
before the loss may have reached no replica.

**Tests.** `TestRestoredPrimaryRegainsItsRoleChanges`, `TestRoleChangeThatCannotBeRestoredIsAnError`,
`TestPrimaryRestoredFromAnOldDiskIsRolledForward`.
