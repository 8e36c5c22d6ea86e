# A reboot of the primary's machine stopped writes although every replica was reachable

Found by the tester of the restore fixes, a model. Both cases became ordinary when
[every such restart began to need the replicas' answers](stale-mirror-confirms-restored-primary.md).

**Symptom.** After a reboot, the primary refused every write for as long as the link to one region had a delay of 6 s, or one replica's agent
was still of release 084bbd8.

**Cause.** Each survey of the replicas had a fixed timeout of 5 s. An agent of 084bbd8 does not serve the endpoint that names its last transaction.

**Fix.** If the first survey leaves silent nodes, `status` names them and a second one follows, bounded only by the RPC idle timeout, which grows
with a link's delay. A manual confirmation, a removed site or a new epoch ends it. An agent of 084bbd8 has answered if its status shows a replica of
no later epoch whose applied position the site's stores or the anchor cover.

**Cost.** With a delay of 6 s, writes resumed 13 s after the reboot.

**Regression.** An agent of 084bbd8 does not report transactions that it has received but not applied. The tester of this fix, a model, blocked the
replicas' apply and restored the whole site, which then reopened without an acknowledged row. Its answer now counts only if a store of the site kept running.

**Limit.** An agent of 084bbd8 that is ahead of the stores cannot
identify its last transaction, so the primary waits for its upgrade.

**Tests.** `TestConfirmationWaitsForASlowReplica` and `TestConfirmationAcceptsALegacyAgentOnlyWithinTheLog` in `internal/changelog`, which failed
without the fix. `TestWaitForASilentReplicaEndsOnOperatorAction` covers the end of the second survey.

A further tester, a model, showed that the store which kept running can itself be stale: `restore/legacy_replica_and_paused_store_confirm_backup`.
An agent of 084bbd8 cannot tell that case from a reboot, so refusing it would stop writes after every reboot during the upgrade. That was not built.
