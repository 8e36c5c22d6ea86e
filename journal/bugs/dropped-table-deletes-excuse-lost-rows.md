# Deletes from a dropped table excuse lost rows

**Found by.** The tester of the repair fixes, a model.

**How it showed.** The primary lost a page and its digest index. One transaction of the gap rewrote the table and dropped
another, whose rows the gap had deleted. The rows of that page left every copy, and the verdict was `match`.

**Cause.** A commit lists the files that it drops, but not their tables. The resync took the only one with writes for the
former file of the rewritten table.

**Fix.** That guess is removed. Keys come only from the files that the digest index knows, and from a table's first file.

**Cost.** Without the digest index, an update or delete before a table's second rewrite needs an operator.

**Test.** `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`, case "key of a dropped table".
