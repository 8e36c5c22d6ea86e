# A crash undoes a correction of the scrub

**Found by.** The tester of the known issues, a model.

**How it showed.** A restored byte made the copies match. After the agent was killed, `verify` reported a mismatch.

**Cause.** A checkpoint included the scrub's correction before it was flushed, and the feed cannot repeat a correction.

**Fix.** Sealing flushes first if there is a new correction.

**Cost.** One flush for each checkpoint that follows a correction.

**Test.** `TestSealedCorrectionSurvivesACrash`.
