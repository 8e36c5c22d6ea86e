# A rewrite of a table without a key duplicates a damaged row

**Found by.** The tester of the repair fixes, a model.

**How it showed.** A damaged standby took over, and the gap rewrote the table. The damaged row reached the replicas, and
the advised repair added the intact one beside it.

**Cause.** A rewritten row that a replica lacked counted as an insert. The same held for a damaged key.

**Fix.** Such a row is an insert only if the gap is known to have removed every row that the primary lacks. After a
rewrite, these rows no longer balance absent ones in the count of lost rows, so neither half is restored without its
option.

**Cost.** If a rewritten table has lost rows, the inserts before the rewrite need acceptance too.

**Test.** `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`, case "rewrite without a key".
