# ALTER SEQUENCE on a replica restarted the sequence and blocked the cutover

Found by the tester of the operator's tools, a model.

**Symptom.** Without event triggers, the operator widened a sequence on the replica and then on the primary, as the manual says. `nextval`
then worked on the replica, and the cutover was refused for a maximum that neither copy had.

**Cause.** `lagproof.sequence_definition` preferred the definition that was saved at the stop, and only replayed DDL stopped a sequence again.

**Fix.** The view substitutes only the values that narrowing has set, and every resumption reads the view. The agent's loop resumes and stops
each sequence whose definition or value has changed.

**Cost.** Every 2 s, a replica's agent reads its stopped sequences, 200 in a transaction. A stopped `CYCLE` sequence already is `NO CYCLE`, so
that one change cannot be seen; it needs `lagproof.resume_sequences()` first.

**Test.** `TestDirectChangesOfStoppedSequencesKeepThemStoppedAndTheirDefinitions`.
