# A session's cached sequence values survived a roll-forward

Found by the tester of the core, a model.

**Symptom.** A session called `nextval` on the restored primary before its recovery. Afterwards it inserted the number of
an acknowledged row.

**Cause.** The recovery moved sequences with `setval`, which leaves other sessions' caches.

**Fix.** If rows were missing, it first stops each sequence with `CACHE` above 1, as a cutover does. That discards the caches.

**Cost.** The primary reopens only after the open transactions that have used such a sequence; `status` names it.

**Test.** `TestRollForwardDiscardsCachedSequenceValues`.
