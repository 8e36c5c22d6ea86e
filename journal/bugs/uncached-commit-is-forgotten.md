# A commit that no node had cached was aborted

Found by the core tester, a model. Every node was killed within 500 ms of a cutover, and the only coordinator lost its
disk. The attempt was then aborted although the source was a replica, and no gateway accepted a write.

**Cause.** The caches held the attempt as preparing, and the coordinator took that for undecided.

**Fix.** The [backup of the topology](emptied-nodes-forget-promotion.md) usually has the commit. Otherwise a member
that relies on one disk rebuilds it from the fences, once every copy has answered, one has applied it and none
contradicts it. An agent must not do that by itself: after `force_decision`, it could supersede a source that had
reopened. Watches and caches now also follow a later epoch with the same revision.

**Tests.** `TestOnlyMemberWithAnEmptyDiskFollowsTheFences` in `internal/coordinator`, and
`TestCommitIsRebuiltOnlyFromFencesThatAgree` in `internal/schema/topologybackup`.
