# The advised command did not restore a single coordinator

Found by the tester of the coordinator's fixes, a model. The nodes crashed during an attempt, and the target's database
stayed down. The only member, at that site, waited for it and advised `region remove --force-quorum`, which had no effect.

**Cause.** The command told only the members of other sites.

**Fix.** If there are none, it tells those of the named site. The quorum returns, and the removal is then refused as before.
The wait itself stays, because that database may have opened.

**Test.** `TestForcedQuorumReachesTheOnlyMemberAtTheLostSite` in `internal/cutover`.
