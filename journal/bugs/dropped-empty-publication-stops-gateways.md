# A dropped publication stopped the gateways, and status named no cause

Found by the fence tester, a model. After `DROP PUBLICATION lagproof_9`, which had no table, every gateway statement ended with 08007
while `status` reported no problem.

**Cause.** The gateway takes a missing publication for [the start of a restore](gateway-writes-during-clean-restore.md). The log
store and the agent accept fewer than 16.

**First fix.** `status` reports each missing publication as a blocker, with the statement that creates it. The gateways still waited
for an operator.

**Second fix.** The event trigger refuses to drop a publication of lagproof, so no change is missed and the log has no gap. A restore
with `--clean` drops that trigger first. If its dump lacks the trigger, `pg_restore` is exempt, because the replicas would otherwise repeat the
restore's `DROP` statements.

Without event triggers, the primary's agent creates an additional publication again if every fenced table is still published, no
`pg_restore` is connected, and the same ones are missing 2 s later. A restore drops publication `lagproof` within that time. The
gateways wait for up to 7 s, and the drop still begins a new log generation before PostgreSQL 18.

**Rejected.** Ignoring an empty publication in the gateway would acknowledge writes at the start of a restore again. Creating a
publication where event triggers exist could lose changes: a running capture has a fixed list, and a new table could join the new one.
Publishing a dropped publication's tables again would hide the changes that they had meanwhile, so the gateways keep refusing then
(`restore/dropped_publication_stops_gateways_without_superuser` in `test/knownbugs`).

**Tests.** `TestDropOfLagproofsPublicationIsRefused`, `TestOnlyAnEmptyPublicationIsReplacedWithoutEventTriggers` and
`TestMissingPublicationHasABlockerWithARemedy`.
