# Rollbacks before a gap spread damage

**Found by.** The tester of the repair fixes, a model.

**How it showed.** Hundreds of inserts alternated with rollbacks while the primary's agent was down. After a failover and the loss of
the WAL, damage in one of those rows reached every replica.

**Cause.** The horizon kept 256 ranges of delivered IDs, and the IDs that it dropped counted as writers of the gap.

**Fix.** It keeps 512 ranges, and the span of the dropped ones is unknown.

**Cost.** If the WAL is gone, a transaction of the gap needs an operator if it began after the last snapshot and before those 512 ranges.

**Test.** `TestNoDeliveredTransactionIsAWriterAfterManyRollbacks`.
