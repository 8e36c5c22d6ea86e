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

**In a gap** the values at first still collided if the column took none of the other values, as with `CHECK (number BETWEEN 1 AND 999999)`, or if a
function called `nextval` only through another function. The replica now also tries half of each power of ten from 10^9 to 10^4 as the offset, if that is at least
twice its largest value, and `-` as the first character of a string. If nothing fits, the statement fails and the resync waits for an operator
(`narrow_unique_serial_in_gap_stops_resync.sh`). The lock that `nextval` takes shows that a function has used a sequence, which replaces a search of its source.

**What remains,** by the code. The values collide if the primary's sequence reaches the offset during the resync, if a later statement adds the unique index to a
string column or to one that a function fills, or if a function derives a value that is neither a number nor a string from a sequence.
`repair/later_unique_index_in_gap_evicts_lost_rows` in `test/knownbugs` shows the later index: the resync moves 128 of 136 lost rows to the
quarantine, and `repair` cannot restore them. No fix was tried.

**Test.** `TestResentRowsNeitherEvictNorDuplicateKeptRows` and `TestMissedSequenceValuesDifferFromThoseOfThePrimary`.
