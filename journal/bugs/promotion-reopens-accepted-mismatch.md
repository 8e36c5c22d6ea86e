# A promotion opened an accepted mismatch again

- **Found by** the core tester, a model. It is a regression of the fix in [promote-drops-overwritten-mismatch.md](promote-drops-overwritten-mismatch.md).
- **Symptom.** `repair --accept-overwritten` ran while one replica was cut off, and the primary's site was lost before that link returned.
  After `promote` to another replica, the mismatch was open again and blocked a cutover until it was accepted again. No data was affected.
- **Cause.** `inheritOverwritten` takes the union of the survivors' backups. An acceptance only deletes a backup, so a stale one wins.
- **Fix.** The primary also sends its accepted mismatches, which each replica's agent keeps in a file. A promotion inherits none that a
  reachable survivor knows as accepted. They are identified by their ID and their time of detection, because a lost ledger can assign an ID again.
- **Rejected.** A revision on each backup would have to increase across the loss of the primary's ledger, and a wrong order would end a
  mismatch that nobody has accepted. The replica's ledger cannot hold the list, because it closes while requests arrive.
- **Limit.** An acceptance that no survivor has received is lost with the site, like a write.
- **Tests.** `TestOverwrittenMismatchOutlivesAPromotion`, `TestAcceptanceCoversOnlyItsOwnMismatch`.
