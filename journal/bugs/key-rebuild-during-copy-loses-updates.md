# Rebuilding a key during the copy lost updates

Found by the apply tester, a model. A primary key was dropped, a row inserted and the key added again while the copy was busy with
another table. The target reported a position with 26 of 74 acknowledged updates.

**Cause.** A chunk may be read only if the table is as it was at the last barrier. The version that tested this was a list of
column properties, which these statements restore or never touch. The chunk was then ahead of the DDL: the insert was duplicated
while the table had no key, `ADD PRIMARY KEY` failed, and updates without an old tuple had no effect on the keyless table.

**Fix.** The version includes the table's row in `lagproof.last_alteration`, which changes with every captured statement that
locks the table. No list of properties can see statements that undo each other. As a second guard, the applier refuses an update
or delete unless the log has the columns by which the copy finds a row.

The first test passed without the fix, because a later round loaded the table again. It now blocks that round too and updates a
row in between.

**Cost.** Any DDL on a table, also a harmless one, postpones the rest of its load to the next round. Loaded chunks are kept.

**Test.** `TestDDLBetweenTheBarrierAndTheReadOfATable` (rebuilt key, temporary key) in `internal/replica`, and
`TestUpdateAndDeleteByAnotherKeyAreRefused` in `internal/apply`. All fail without the fix.

That cost was too high; [frequent-ddl-stops-table-load.md](frequent-ddl-stops-table-load.md) has the version that replaced it.
