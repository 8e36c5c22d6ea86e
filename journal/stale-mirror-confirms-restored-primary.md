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

**Remains.** A backup that holds all that the mirror has, and precedes the anchor that records the mirror as stale, gives
neither kind of evidence: `restore/stale_mirror_confirms_backup_of_its_last_position.sh`. From reading, the same holds for a
failover to an asynchronous standby. Database and mirror then look as after a restart or failover that lost only the leader.

**Rejected.** Requiring the answers whenever the other store is silent closes that too, but stops writes after every loss of
the primary's machine during a link break. A mirror could detect its own pause with a clock, but not a broken link to a
running leader. Neither was built.

**Tests.** `TestStaleMirrorRollsARestoredPrimaryForwardOnlyToTheReplicasEnd`, and
`TestFailoverWithoutTheLeaderNeedsNoAnswerOfAReplica` for the exemption.
