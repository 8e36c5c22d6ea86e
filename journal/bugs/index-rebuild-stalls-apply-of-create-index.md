# An index rebuild stalled the apply of `CREATE INDEX`

- **Found by** the core tester, a model. It was a regression of the fix in [dump-during-index-rebuild-lacks-index.md](dump-during-index-rebuild-lacks-index.md).
- **Symptom.** While the scrub rebuilt an index on a replica, the application created a large index on another table. Apply stopped for all
  tables until the rebuild ended.
- **Cause.** The applier's `CREATE INDEX CONCURRENTLY` waited for the snapshot that delays the swap. The rebuild yielded only to sessions
  that waited for a relation lock of its own backend.
- **Fix.** The rebuild is also cancelled when another backend waits for the session that holds the snapshot.
- **Rejected.** Ending only the snapshot would let the swap proceed during a dump.
- **Cost.** A concurrent index build in the replica's database cancels the running rebuild, which the scrub repeats later.
- **Test.** `TestIndexSessionChecksWithoutAnExtensionAndYieldsToDDL`.
