# `promote` exhausted a sequence whose table had the ID 2147483647

Found by the cutover tester, a model.

**Symptom.** The sequence was at 101. After the promotion every insert failed.

**Cause.** `advance_sequences` took each stored value for one that the sequence had produced.

**Fix.** It ignores values in the last 1% of the range if neither the sequence nor any other row is in the second half. A promotion still
passes the primary's sampled value. The rule needs no sample, so it also serves the emergency SQL.

**Cost.** One more query for such a column. A lower constant still makes the sequence jump past it, which leaves at least 1% of its range.

**Test.** `TestConstantAtTheEndOfItsRangeDoesNotExhaustASequence`.
