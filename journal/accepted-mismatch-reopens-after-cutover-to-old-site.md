# A cutover to the old site opens an accepted mismatch again (open)

- **Found by** the core tester, a model.
- **Symptom.** A primary with an `overwritten` mismatch was lost, a replica was promoted, and the old site rejoined. After
  `repair --accept-overwritten` and a cutover to the old site, the mismatch was open again, and the rollback was refused. No data was affected.
- **Cause.** The old site's ledger still has the mismatch open, and `importEntry` skips every key that the ledger has.
- **Not fixed.** No code was tried. An imported closed mismatch would have to close the stored one and update its incident's counts.
- **Test.** `cutover/accepted_mismatch_reopens_after_cutover_to_old_site.sh` in `test/knownbugs`, which is expected to fail.
