# Renaming an enum label stopped the initial copy

Found by the apply tester, a model. After `RENAME VALUE` of a label in a table's key, the primary rejected each further request.

**Cause.** Chunk bounds and queued keys are stored as text, and the signature that invalidates them omits the content of the key's types.

**Fix.** The replay compares the labels and attributes of those types before and after a statement. If one has changed, it invalidates
the table's chunks in the same transaction. Labels in the signature would have reloaded a table for `ADD VALUE` too, and would have
changed the stored state.

**Cost.** A partly loaded table with that type in its key is loaded from its start.

**Test.** `TestDDLOnAPartlyLoadedTable` (renamed label of the key) in `internal/replica`.
