# A volatile default doubles the rows of a table with a deferrable key

**Found by.** The tester of the repair fixes, a model.

**How it showed.** From LATIN1 to UTF8, `ADD number serial` left each row twice on the replica.

**Cause.** The row summaries differed by encoding, so the replica kept its rows. `list_column_versions` counted a deferrable key, which the
applier does not use, so nothing merged them with the resent rows.

**Fix.** Only an immediate key counts.

**Test.** `TestResentRowsNeitherEvictNorDuplicateKeptRows`.
