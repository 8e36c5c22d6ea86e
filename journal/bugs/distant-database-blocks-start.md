# A distant database kept the coordinator down and the primary unconfirmed

Found by the tester of the coordinator's fixes, a model, as a regression of the
[backup of the topology](emptied-nodes-forget-promotion.md). With 400 ms of round-trip time between an agent and its
database, the only coordinator did not start after an upgrade, and a rebooted primary refused writes.

**Cause.** Each read of the database had 3 s for about 16 round trips, so the agent never compared its cache with it.

**Fix.** The background read has 30 s. A report still has 3 s, and then relies on the cache that this process has checked.

**Remains, from reading.** The target of an undecided attempt cannot rely on its cache, so a single member that restarts
during an attempt still waits for such a database.

**Test.** `TestCacheIsCheckedAgainstASlowDatabase` in `internal/schema/topologybackup`.
