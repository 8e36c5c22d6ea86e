# An unknown former file stops a resync

**Found by.** The tester of the repair fixes, a model.

**How it showed.** A gap updated a row and then rewrote its table. The resync waited for an operator if the digest index was lost and the
table had been rewritten before, or if one transaction rewrote the table before and after the update.

**Cause.** The WAL names files, not tables. A file that the rewriting transaction dropped can belong to another table, so its keys were no evidence.

**Fix.** The event trigger records in the statement's payload which file each rewrite replaces. A resync accepts those files too.

**What remains.** `VACUUM FULL` and `CLUSTER` fire no event trigger.

**Test.** `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`, cases "two rewrites" and "second rewrite after a lost machine".
