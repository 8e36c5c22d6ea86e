# Two rewrites in one transaction hide the writes between them

**Found by.** The tester of the repair fixes, a model.

**How it showed.** One transaction in a gap rewrote a table, updated and deleted rows, and rewrote it again. The advised
`repair --from REPLICA` undid those writes without a flag.

**Cause.** `Gap.ListReplacedFiles` ignored every file that a commit dropped if one of them was known, so it missed the
intermediate file.

**Fix.** It also lists the files that the commit both created and dropped. A row count that omits the deletes in such a
file no longer proves that rows were lost.

**Cost.** The evidence for those rows counts as missing, so an operator decides.

**Test.** `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`, case "two rewrites".
