# A dump of a replica can lack an index that the scrub rebuilds (open)

- **Found by** the tester of the operator's tools, a model, once and without a script.
- **Symptom.** `pg_dump` of a replica succeeded, and its output had no GIN index.
- **Cause.** `REINDEX CONCURRENTLY` waits only for the snapshots that exist when that wait begins. A `pg_dump` that starts later
  lists the old index from its snapshot, but `pg_get_indexdef` reads the current catalog. If the old index is dropped before the dump
  has locked its table, the definition is NULL and `pg_dump` writes nothing. A long transaction widens the interval. The race is
  PostgreSQL's, but lagproof starts the rebuild.
- **Not fixed.** No code was tried. A plain `REINDEX` keeps the OID but blocks the replica's readers and applier. Cancelling the rebuild when a
  `pg_dump` connects leaves the interval between two polls, and misses a dump with another `application_name`. The runbook advises
  dumping the primary, whose indexes the scrub never rebuilds.
- **Test.** `dump_during_index_rebuild_lacks_index.sh`, which is expected to fail.
