# A stopped replica database delays the confirmation of a rebooted primary (open)

Found by the tester of the coordinator's fixes, a model. If the primary and all nodes restart while the database of a site
that can be the primary is down, writes wait until it returns or an operator runs `confirm_start`.

This is the cost of [asking the database](emptied-nodes-forget-promotion.md). The agent cannot tell its own data directory
from an older copy, and the stopped database may have been promoted since. Trusting the cache would allow two primaries.

**Test.** `cutover/stopped_replica_database_prevents_confirmation.sh` in `test/knownbugs`.
