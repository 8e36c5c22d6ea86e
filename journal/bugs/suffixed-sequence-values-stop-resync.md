# Suffixed sequence values stop a resync

**Found by.** The tester of the latest schema fixes, a model.

**How it showed.** A gap inserted a row, added a unique text column with 8-digit numbers from a sequence, and converted it to `varchar(8)`. The resync
needed an operator. It is a regression of [the fix that keeps resent rows from replacing lost ones](unnegated-sequence-values-replace-lost-rows.md).

**Cause.** The replica appends `-` to its own values of such a column, so the conversion fails. The retry of a missed statement changes only numbers.

**Fix.** The retry replaces the first character with the `-`, which restores the length and still differs from the primary's values.

**Rejected.** Removing the suffix, or adding none in a gap: the values would again equal those of other rows on the
primary, which would replace rows that only the replicas have.

**Test.** `TestMissedSequenceValuesDifferFromThoseOfThePrimary`.
