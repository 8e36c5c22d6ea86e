# A coordinator that had moved admitted no second member

Found by the tools tester, a model. The only member got another `etcd_peer_address` and kept its disk. A member that was
added later dialed the old address for ever.

**Cause.** A member that resumes keeps its stored peer URL, which a learner then receives.

**Fix.** The leader updates its own URL. Any other member rejoins as a learner, with its configured address.

**Test.** `TestOnlyMemberThatMovedPublishesItsPeerAddress` in `internal/coordinator`.
