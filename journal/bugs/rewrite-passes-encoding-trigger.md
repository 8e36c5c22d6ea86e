# A table rewrite stored a byte without a Unicode character

Found by the tester of the fence's fixes, a model. After `ALTER COLUMN TYPE ... USING` in WIN1252, there was no verdict, and `status`
reported unreadable pages.

**Cause.** A rewrite fires no row trigger.

**Fix.** The DDL capture checks each rewritten table that has `lagproof_encoding`, so the statement fails.

**Cost.** In such an encoding a rewrite reads the table once more under its lock. There is no check without event triggers, or if row
security applies to lagproof's role.

**Test.** `TestCharacterThatUTF8CannotCarryIsRefusedAtTheWrite` in `internal/replica`.

The tester of this fix, a model, found that the scan evaluated virtual columns, whose error refused valid DDL. It now reads only stored
columns (`TestRewriteInALossyEncodingEvaluatesNoVirtualColumn`).
