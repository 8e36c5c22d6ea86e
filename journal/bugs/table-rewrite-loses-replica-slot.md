# A table rewrite costs a replica's slot (open)

- **Found by** the review in [narrowed-promises.md](../decisions/narrowed-promises.md).
- **Symptom.** A rewrite that writes more WAL than `max_slot_wal_keep_size` invalidates the replica's slot, and verdicts are pending until a scan has ended.
- **Cause.** A logical slot retains the WAL from the start of the oldest open transaction, and a rewrite is one transaction.
- **Attempt,** as SQL: advance the slot while that transaction is open, as the hasher does during an [index build](../decisions/index-build-and-slot.md). After each of three
  checkpoints and calls of `pg_replication_slot_advance`, `confirmed_flush_lsn` was at the end of the WAL, but the slot still retained all 32 MB.
  PostgreSQL has no concurrent rewrite, and the other options of that page fail here for the same reasons.
- **Test.** `table_rewrite_loses_replica_slot.sh`, which is expected to fail.
