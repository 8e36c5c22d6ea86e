# A stale mirror reopened a restored primary without acknowledged rows

Found by the tester of the earlier fixes, a model. The leader continued without its paused mirror and then stopped. The
primary was restored during a link break, or with 1.5 s of delay. The mirror resumed and reopened it without rows that
every replica had.

**Cause.** The replicas' answers were optional if any store's process had followed the log in this epoch. A mirror cannot
know that the leader has continued without it.

**Fix.** Unless every store of the site has followed the log, the answers are required when there is evidence of a restore
or of a stale store: the primary cannot prove that it holds the log, or its anchor is beyond every reachable store. A
promoted standby, whose server was already running when the anchor was written, is exempt.

**Cost.** A restore, or a restart beside a stale mirror, waits for every replica's agent while the other store is down or has
restarted. It continues when they answer, or after `region remove` of a lost site.

**Second fix.** A backup that holds all that the mirror has, and precedes the anchor that records the mirror as stale, gave neither
kind of evidence. A script showed that it still reopened. Database and mirror then look as after a reboot of
the primary's machine, so no evidence can tell them apart. The test for evidence is gone: after any start but a failover, the answers are
required unless every store has followed the log.

**Its cost.** After a reboot of the primary's machine that restarts a log store too, or a restart of the database while a store is down,
writes wait until every replica's agent answers. During a link break that lasts until the link returns, or `lagproof.confirm_start()`.
A crash of the database alone, and a failover, wait for nobody.

**Remains.** From reading, a failover to an asynchronous standby at the stale mirror's position is still confirmed.

**Rejected.** A mirror could detect its own pause with a clock, but not a broken link to a running leader.

**Tests.** `TestStaleMirrorRollsARestoredPrimaryForwardOnlyToTheReplicasEnd`, `TestMirrorDoesNotConfirmABackupOfItsLastPositionWithoutTheReplicas`, and
`TestFailoverWithoutTheLeaderNeedsNoAnswerOfAReplica` for the exemption.
