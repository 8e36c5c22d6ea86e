# A lost disk of the primary's agent drops the closed mismatches

**Found by.** The tester of the known limits, a model.

**How it showed.** After the loss, `mismatches` printed "No mismatches" although a row had been repaired.

**Cause.** The backup in the primary's database had only the primary's open mismatches.

**Fix.** It also has the last 10,000 closed incidents, and the closed mismatches among the last 10,000 identifiers. An
incident keeps its full count, so a longer one shows that rows are not listed.

**Cost.** The backup is also written when a replica's mismatch changes, for at most a tenth of the time.

**Test.** `TestBackupRestoresClosedMismatches`.
