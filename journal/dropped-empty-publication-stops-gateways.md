# A dropped publication stopped the gateways, and status named no cause

Found by the fence tester, a model. After `DROP PUBLICATION lagproof_9`, which had no table, every gateway statement ended with 08007
while `status` reported no problem.

**Cause.** The gateway takes a missing publication for [the start of a restore](gateway-writes-during-clean-restore.md). The log
store and the agent accept fewer than 16.

**Fix.** `status` reports each missing publication as a blocker, with the statement that creates it. The gateways wait until an
operator runs that.

**Rejected.** Ignoring an empty publication in the gateway, or creating it automatically, would acknowledge writes at the start of a
restore with `--clean` again.

**Test.** `TestMissingPublicationHasABlockerWithARemedy`.
