# A byte without a Unicode character stopped the log

Found by the tester of the recorded limits, a model. In a WIN1252 database, one stored `0x81` stopped the log for every table.

**Cause.** The walsender converts each value to UTF-8, and fails at that transaction on every attempt. Only `check` searched for such
bytes.

**Fix.** In an encoding with unassigned bytes, the row trigger `lagproof_encoding` converts each new row, so the write fails with the
server's own error. It also guards `lagproof.marker`, which carries DDL text and the rows of `CREATE TABLE AS`.

**Cost.** Writes in such an encoding are slower, and cannot store these bytes during the migration.

**Test.** `TestCharacterThatUTF8CannotCarryIsRefusedAtTheWrite` in `internal/replica`.
