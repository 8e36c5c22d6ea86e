# A dump of a replica can lack an index that the scrub rebuilds (fixed in part)

- **Found by** the tester of the operator's tools, a model, once and without a script.
- **Symptom.** `pg_dump` of a replica succeeded, and its output had no GIN index.
- **Cause.** `REINDEX CONCURRENTLY` waits only for the snapshots that exist when that wait begins. A `pg_dump` that starts later
  lists the old index from its snapshot, but `pg_get_indexdef` reads the current catalog. If the old index is dropped before the dump
  has locked its table, the definition is NULL and `pg_dump` writes nothing. A long transaction widens the interval. The race is
  PostgreSQL's, but lagproof starts the rebuild.
- **Fix.** A second session holds a snapshot from before the rebuild, so the server delays the swap for it. It ends that snapshot
  when the other old snapshots have ended and no session with the `application_name` `pg_dump` is connected.
- **Rejected.** A plain `REINDEX` keeps the OID but blocks the replica's readers and applier. Cancelling the rebuild for a dump would keep
  a long rebuild from ever ending. Waiting until no session has a snapshot would do so on a busy replica.
- **Cost.** One more connection and an old snapshot during a rebuild, which delays vacuum. A rebuild
  lasts at least 100 ms, and until every `pg_dump` of the database has ended.
- **What remains.** A dump with another `application_name`, or from a snapshot that another program exported, is not recognized:
  `dump_during_index_rebuild_lacks_index.sh` is still expected to fail. A `pg_dump` could also connect and take its snapshot between the
  last poll and the swap. The `REINDEX` of `repair`, which follows storage damage, has no such delay.
- **Test.** `TestIndexSessionChecksWithoutAnExtensionAndYieldsToDDL`.
