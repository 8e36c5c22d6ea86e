# A wider key in a gap stops the resync

**Found by.** The tester of the repair fixes, a model.

**How it showed.** Updates before and after `ALTER id TYPE bigint` in a gap made an intact copy wait for an operator.

**Cause.** The rows of the former file were decoded with the new key type.

**Fix.** A replica saves the storage format of each column when its resync begins. The primary's agent decodes a file
that precedes every rewrite with those formats, and takes the other columns from its own `pg_attribute`, which also has
the dropped ones. The key therefore need not come first. The first file of a table is named after its OID, which
identifies it without the digest index.

**Rejected.** The former definition in the primary's digest index: a lost machine loses it too.

**Cost.** One JSON value with every column on each replica during a resync. A scan keeps 256 bytes of each updated row
instead of 96, at most about 300 MB.

**Test.** `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`, case "wider key", and `TestGapSaysWhatItKnows`.
