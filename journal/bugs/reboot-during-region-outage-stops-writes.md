# A reboot of the primary's machine during a region's outage stops writes

Found by the tester of the restore fixes, a model. It is open.

**Symptom.** One read region is cut off, and the primary's server restarts together with one log store. The primary refuses writes, and its gateways
serve no client, until the link returns or an operator runs `lagproof.confirm_start()` or `region remove`.

**Cause.** It is the cost of [the fix for a stale mirror](stale-mirror-confirms-restored-primary.md), which ended a loss.

**Why the reachable replicas do not suffice.** Replicas read the log independently, and a transaction needs no replica's acknowledgement. The leader can
have continued without the mirror and served only the region that is now silent. After a restore of the leader's machine, the database, both stores
and the other replicas then agree on an end that is too early, exactly as after a reboot. Confirming on their answers would trade this stall for a
loss, so it was not tried. A fix needs durable evidence outside the site before a leader continues without its mirror.

**Test.** `restore/reboot_during_region_outage_stops_writes` in `test/knownbugs`.

## Evidence that was considered later

The missing fact is that the leader served nothing without its mirror. Nothing inside the site can show that.

| Evidence | Why it is a guess, or what it costs |
|---|---|
| The standby kept running, and its `lagproof.logged_lsn` is not beyond the primary's | The standby usually shares its machine with the mirror. When that machine is cut off, an HA manager makes commits asynchronous, so both are stale together. |
| The mirror's connection ended shortly before the new start | It depends on clocks, and a reboot takes longer than the leader waits for its mirror. |
| The leader records in the coordinator, or on all replicas but one, that it continues alone | It is sound. But a leader without its mirror and without that quorum could then serve no region, although today it serves every reachable one. It moves the stall from one double fault to another, and needs three replicas or the coordinator on the path of a change. |

None was built. The third is the next step if reboots during a break prove more common than that other fault.
