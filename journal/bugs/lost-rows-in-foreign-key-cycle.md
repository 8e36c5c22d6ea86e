# Lost rows that refer to each other cannot be restored

**Found by.** The developer of the repair fixes, a model, by reading.

**How it showed.** The primary lost a page in each of two tables whose rows referred to each other. Each restored row
was rejected for its missing parent.

**Cause.** A batch writes one table, and checked its foreign keys against stored rows only.

**Failed attempt.** A parent also counted if the scrub had proved it lost and the same command restored it. That left rows
without a parent on the primary, and was undone; see
[primary-repair-restores-rows-without-parent.md](primary-repair-restores-rows-without-parent.md).

**Status.** Open. The repair refuses these rows, and the replicas keep them. A fix must write the whole cycle in one
transaction.

**Test.** The known-bug script `repair/lost_rows_in_foreign_key_cycle_are_not_restored.sh`.
