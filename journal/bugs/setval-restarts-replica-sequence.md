# A direct setval restarted a replica's sequence

A known limit, which the tester of the known issues, a model, reproduced. Fixed except for a window of 2 s.

**Symptom.** After `setval(sequence, max(id))` on a replica, `nextval` there returned the primary's values until the next cutover.

**Cause.** A replica's sequence is only exhausted, and `setval` fires no trigger.

| Option | Assessment |
|---|---|
| Narrow every sequence, as on a former primary | Closes the window. But every schema dump of a replica is wrong, and a promotion must first widen them, which one idle reader of `pg_sequences` prevents. Built and not adopted: `setval` then failed, but `pg_dump` of a replica gave a `serial` column's sequence `START WITH 2147483647 MINVALUE 2147483646`, so a restored backup could insert no row. |
| A read-only default | See [statements without a trigger](../decisions/statements-without-a-trigger.md). |
| **The agent exhausts a changed sequence again** | Chosen. |

**Fix.** The loop that [follows a direct `ALTER SEQUENCE`](manual-sequence-ddl-blocks-cutover.md) also compares the values. Its `RESTART` discards
the values that sessions have cached. The fence refuses to store a value from the window, and a cutover replaces the sequence's state.

**Test.** `TestDirectChangesOfStoppedSequencesKeepThemStoppedAndTheirDefinitions`.
