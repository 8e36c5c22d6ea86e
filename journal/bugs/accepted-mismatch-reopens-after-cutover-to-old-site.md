# A cutover to the old site opened an accepted mismatch again

- **Found by** the core tester, a model.
- **Symptom.** A primary with an `overwritten` mismatch was lost, a replica was promoted, and the old site rejoined. After
  `repair --accept-overwritten` and a cutover to the old site, the mismatch was open again, and the rollback was refused. No data was affected.
- **Cause.** The old site's ledger still has the mismatch open, and `importEntry` skips every key that the ledger has.
- **Fix.** An imported mismatch that an operator has closed also closes the stored `overwritten` one with the same ID and time of detection.
  It stays open for the moment between the cutover and that import.
- **Test.** `TestImportClosesAMismatchThatALaterPrimaryHasAccepted`.
