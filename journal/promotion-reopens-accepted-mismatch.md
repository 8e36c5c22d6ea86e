# A promotion opens an accepted mismatch again (open)

- **Found by** the core tester, a model. It is a regression of the fix in [promote-drops-overwritten-mismatch.md](promote-drops-overwritten-mismatch.md).
- **Symptom.** `repair --accept-overwritten` ran while one replica was cut off, and the primary's site was lost before that link returned.
  After `promote` to another replica, the mismatch was open again and blocked a cutover until it was accepted again. No data was affected.
- **Cause.** `inheritOverwritten` takes the union of the survivors' backups. An acceptance only deletes a backup, so a stale one wins.
- **Not fixed.** No code was tried. An empty backup with a revision would let the latest one win. The earlier fix stays, because without
  it a promotion ends a mismatch that nobody has accepted.
- **Test.** `cutover/promotion_reopens_accepted_mismatch.sh` in `test/knownbugs`, which is expected to fail.
