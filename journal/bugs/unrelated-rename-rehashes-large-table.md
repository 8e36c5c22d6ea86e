# An unrelated rename discarded the digests of a large table

- **Found by** the tester of the fixes to the fence, a model.
- **Symptom.** After any object was renamed, every copy read each large table with a `regclass` column again, and the shard
  had no verdict meanwhile. The fix of [renamed values](renamed-regclass-is-false-damage.md) had caused this.
- **Cause.** The fingerprint counted every captured rename.
- **Fix.** It counts them by a hash of the former name. The index keeps the hashes of the words in the values that it has
  hashed, and builds the table again only if the count of one of them differs from that at the start of the build. Comparing
  with the start also covers a value that is read or written before a rename and reaches the index after it.
- **Limit.** A statement whose former name is unknown counts for every name: `SET SCHEMA`, or a name that is not one ASCII
  word. So does any rename if a table has more than 1,024 hashes, or was indexed by an earlier release. A name that is renamed,
  reused and then stored costs one build. `unrelated_move_rehashes_large_table.sh` shows the first case.
- **Rejected.** Resolving the stored names again needs no DDL history, but after a swap of two tables each name still resolves,
  so it needs the OID that each value had when it was hashed. It was not built. Waiting until the scrub finds a difference
  would let a copy that has scrubbed differ from one that has not.
- **Also not built.** Counting `SET SCHEMA` by the name in the statement misses the indexes and sequences that move with a table, and
  counting it by the former schema matches nearly every value. The event trigger would have to record the moved names. Comparing two
  reads of the catalog, which would also work without event triggers, misses an object that is created, stored and renamed between them.
- **Cost.** The feed decodes each new row of such a table once more. With 4,000 tables and as many domains, reading the catalog
  after DDL took 0.42 s instead of 0.28 s. No digest changed.
- **Test.** `TestRenameDiscardsDigestsOnlyIfAValueCanHaveTheName` in `internal/verify/digestindex`.
