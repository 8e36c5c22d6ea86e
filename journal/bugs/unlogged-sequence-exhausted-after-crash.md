# The first crash after a cutover exhausted an unlogged sequence

Found by the cutover tester, a model.

**Symptom.** After a crash of the new primary, `nextval` returned the maximum and then failed.

**Cause.** `ALTER SEQUENCE` copies the current value to the fork from which a crash restarts the sequence. That was the final value, and the opening only called `setval`.

**Fix.** The preparation of a target, and every resumption, restarts an unlogged sequence and exhausts it again with `setval`.
Restarting it at the opening was tried first; an existing test showed that a reader of `pg_sequences` then delays the opening.
Narrowing it on every replica was tried next, and changed the replicas' dumps.

**Cost.** A transaction that has read such a sequence on the target aborts an attempt. After an aborted attempt, a crash
of the target restarts the sequence there, as it would on the primary. A primary that an earlier release opened keeps the wrong fork.

**Test.** `TestUnloggedSequenceRestartsAfterACrashOfTheNewPrimary`.
