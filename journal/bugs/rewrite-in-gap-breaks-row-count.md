# A rewrite in a gap breaks the row count

**Found by.** The verification tester, a model.

**How it showed.** Deletes and `ALTER COLUMN TYPE` in a table with a numeric key became mismatches, and the resync
waited.

**Cause.** The inserts that filled the new file were counted as new rows.

**Fix.** A transaction that creates a file adds nothing to its count. In a table without a key a rewrite hides damage
from the count, so its absent rows stay unknown.

**Cost.** None.

**Test.** `TestResyncCountsRowsAcrossARewrite`.
