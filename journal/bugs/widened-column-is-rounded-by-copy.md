# The copy rounded the values of a widened column

Found by the apply tester, a model. `timestamp(0)` became `timestamp(6)` during the copy. The target stored `23:59:59.7` as
midnight of the next day.

**Cause.** The statement rewrites nothing, and the table's version omitted the type modifier. The chunk was loaded under the old
definition, and the logged insert was skipped because the chunk's snapshot had it.

**Fix.** The version changes with any DDL on the table; see
[key-rebuild-during-copy-loses-updates.md](key-rebuild-during-copy-loses-updates.md).

**Cost.** None beyond that entry's.

**Test.** `TestDDLBetweenTheBarrierAndTheReadOfATable` (widened column) in `internal/replica`. Without the fix the target has 3.1
for 3.14159.
