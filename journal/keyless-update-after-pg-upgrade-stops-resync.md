# An update just after `pg_upgrade` stops the resync

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** Just after an upgrade of the primary, the application updated a table without a key and altered another. The old row became a
  `missing` mismatch of the primary, and the resync waited for an operator.
- **Cause.** If the primary had any statement in its history, a replica resumed at a new barrier instead of the start of the new generation. The update
  thus became part of its gap, for which the WAL is incomplete after an upgrade.
- **Fix.** A replica resumes at the start of a new generation if it has every earlier statement and no later one.
- **Cost.** It first reads that generation for its statements, for at most 30 s.
- **What remains.** A replica that has missed a statement, or cannot read the generation in that time, still resumes at a barrier.
- **Test.** `TestVolatileDefaultInAGapHidesNoLaterDamage`, in `requireNewGenerationIsApplied`.
