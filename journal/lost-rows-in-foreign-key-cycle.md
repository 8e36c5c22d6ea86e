# Lost rows that refer to each other cannot be restored

**Found by.** The developer of the repair fixes, a model, by reading.

**How it showed.** The primary lost a page in each of two tables whose rows referred to each other. Each restored row
was rejected for its missing parent.

**Cause.** A batch writes one table, and checked its foreign keys against stored rows only.

**Fix.** A parent also counts if the scrub has proved it lost and the same command restores it. A parent that is only
unexplained after a gap counts with `--restore-deleted`. Row-level security hides no row from these checks, because the
session has `row_security = off`.

**Cost.** If the parent then fails another constraint, its children stay without it, and its mismatch stays open.

**Test.** `TestRepairOfThePrimaryRestoresOnlyCurrentRows`.
