# A clock that was set back suspended a write that waited for the confirmation

Found by the tester of the core, a model.

**Symptom.** The clock was corrected by an hour just after a boot. A waiting write slept on although the start was
confirmed, and its lock aborted every cutover.

**Cause.** `pg_sleep` waits for a time of day, and SQL has no monotonic sleep.

**Fix.** `confirm_start` cancels each sleeping backend that has read `lagproof.confirmed_run` in a transaction that began
in the future.

**Not solved.** That write fails with SQLSTATE 57014, and not before the confirmation. A role without `pg_read_all_stats`
and `pg_signal_backend` cannot end it.

**Test.** `TestWaitingWriteEndsAlthoughTheClockWasSetBack`.
