# A new foreign key column stopped the initial copy

Found by the apply tester, a model. `ADD COLUMN ... DEFAULT 1 REFERENCES carrier` failed on a target that had not loaded `carrier`.
The next update named the missing column, and the copy stopped for good.

**Cause.** A statement that failed on partial rows was retried only after the copy, out of order. A deferred object that the rows
violated also kept its old text through a rename or a drop. Under random DDL, both left other keys and constraints than the primary's.

**Fix.** During the copy a statement keeps its place in the log. If a table's rows violate it, or a deferred object that it needs or
invalidates, the table is emptied in the same transaction and loaded again. A statement that only adds or validates a foreign key
becomes a deferred object instead, because it is common and nothing but later DDL depends on it.

**Cost.** Such a table is loaded from its start. A copy that an earlier release has already stopped in this way must begin again.

**Test.** `TestDDLOnAPartlyLoadedTable` and `TestCopyConvergesUnderRandomDDL` in `internal/replica`.
