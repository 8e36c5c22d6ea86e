# A replica rejected rows at a computed partition bound

**Found by** a model that wrote scripts for the limits in the manual.

**How it showed.** After `FOR VALUES FROM (now())`, a replica quarantined a row of the same transaction.

**Cause.** It evaluated the bound itself, later.

**Fix.** The marker's statement has the bound that the primary stored, for every list and range partition that is created or attached.

**Limits.** The text is unchanged if an unqualified name matches two partitions of one parent that the
transaction has locked.

**Test.** `TestReplayUsesThePrimarysPartitionBound` in `internal/schema`.
