# Sequence values that cannot be negated replace lost rows

**Found by.** The tester of the repair fixes, a model.

**How it showed.** The primary lost a page and then got a unique text column from a sequence, or a serial key with `CHECK (number > 0)`. The
replicas moved lost rows to the quarantine and had others twice, which `repair --from REPLICA` inserted into the primary.

**Cause.** `negate_sequence_values` ignored its failure, so resent rows replaced other rows with the same number.

**Fix.** A unique column that takes no negative number gets an offset (2^14, 2^30 or 2^52, by its size), or the suffix `-` if it is a string.
If that fails outside a gap, the statement counts as failed on the replica's rows. A unique column whose default comes from a function
or from its domain is changed too.

**Rejected.** Continuing after the primary's last value: the application's next insert evicts a row.

**Cost.** A restored row has such a value. A replica with surplus rows stops applying if the column takes none of them.

**What remains.** In a gap the values still collide if the column takes none of the other values (`bounded_serial_in_gap_evicts_lost_rows`);
failing there would stop ordinary resyncs. By the code they also do if a function calls `nextval` only through another function in a gap, or
if the column of a function's values takes no other.

**Test.** `TestResentRowsNeitherEvictNorDuplicateKeptRows`.
