# The copy deleted a row whose key had moved

Found by the apply tester, a model. During the copy, one transaction changed the `citext` key of a row with a TOAST value and
inserted the old key in another letter case. The target lacked the moved row.

**Cause.** During the copy the applier deletes each key before it inserts it. The plan compares keys as text and the server by
their type, so that delete removed the row that had yet to move. The destination of a second move did the same.

**Fix.** If a table's equal keys can differ as text and a batch has a move, the table's changes are written in log order, each
move in its own statement.

**Cost.** Only such batches are slower, and only during the copy or after a conflict.

**Test.** `TestMovedRowSurvivesAnEqualKeyWithAnotherText` in `internal/apply`. Without the fix two of four rows are lost.
