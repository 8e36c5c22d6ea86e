# Open faults of the full-size run

**All are open, and none has a test.** A model found the first three in one run of `test/scale/scenario.yaml`: 65 shards, 201 GB and 120,000 changes/s,
on hosts with 10 to 60% of steal time. It found the last two in rehearsals. None lost data or gave a false verdict.

| Observation | Cause |
|---|---|
| On 14 of 130 copying replicas, the copy failed with SQLSTATE 25P02, was retried and completed. | `joinPublication` in `internal/replica/backfill` has its `LOCK TABLE` in pgx's `BeginQuery`. pgx does not roll back if that fails, so the connection stays in an aborted transaction. One server log shows a deadlock with the applier; a lock timeout would do the same. Taking the lock inside the transaction's function should fix it, and was not tried. |
| Two of them lost the hasher's slot at a `max_slot_wal_keep_size` of 2 GB, during the copy of a 3.1 GB shard. They rebuilt the digest index, and then matched. | Not traced. |
| After a retried error, `status` kept the bottleneck `load:error` or `index_build:error` for about 100 s while the copy advanced. | Not traced. |
| A row lock on `lagproof.position` showed as `apply:error`, without its holder. | The lock timeout is retried as an error. |
| After `promote`, `status` said `0 gateway clients` while the lost site's gateways still served some. | Not traced. |
