# A stopped replica database delays the confirmation of a rebooted primary (open)

Found by the tester of the coordinator's fixes, a model. If the primary and all nodes restart while the database of a site
that can be the primary is down, writes wait until it returns or an operator runs `confirm_start`.

This is the cost of [asking the database](emptied-nodes-forget-promotion.md). The agent cannot tell its own data directory
from an older copy, and the stopped database may have been promoted since. Trusting the cache would allow two primaries.

**Test.** `cutover/stopped_replica_database_prevents_confirmation.sh` in `test/knownbugs`.

## Why no fix exists

Take two runs. In the first, everything reboots and the target's server stays down. In the second, the primary's host stops, the target is promoted and
acknowledges writes, and then its nodes return with a disk snapshot from before the promotion while its server stays down. Every process that runs has the
same files in both, so any rule that confirms the primary in the first run does so in the second.

| Evidence considered | Why it fails |
|---|---|
| The coordinator's decision | With two sites its only member is at the target, on the same snapshot. |
| A marker of a clean shutdown | A backup of stopped nodes has it, and a power failure does not. |
| Inode numbers and change times | A disk snapshot keeps them. |
| A counter that the primary's nodes remember | The snapshot can follow their last contact. |
| A short outage of the primary | It makes safety depend on two clocks. |
