# A statement that changed nothing kept a table from loading

Found by the tester of the replay and copy fixes, a model. `ADD COLUMN IF NOT EXISTS` for an existing column ran five times a
second over a link with 80 ms of delay. The table got no row until the statements stopped. This was a regression of
[key-rebuild-during-copy-loses-updates.md](key-rebuild-during-copy-loses-updates.md).

**Cause.** That fix put `lagproof.last_alteration` into the table's version, and any statement that locks the table changes it.

**Fix.** The version has the `xmin` of the catalog rows of the table's columns, unique indexes and constraints, and of its row in
`lagproof.replica_identity`. Statements that undo each other still change those. The `xmin` of `pg_class` was left out, because
every `GRANT` changes it. A constraint that is added and dropped again can leave no trace; if its replay then fails, the table is
loaded again.

**Cost.** Statements that really alter a table several times a second still postpone its load.

**Test.** `TestStatementThatChangesNoDefinitionDoesNotPostponeTheLoad` in `internal/replica`. Without the fix the round skips the
table.
