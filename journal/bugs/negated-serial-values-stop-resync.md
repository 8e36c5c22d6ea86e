# Negated serial values stop a resync

**Found by.** The tester of the repair fixes, a model.

**How it showed.** A gap inserted a row, added a serial column and converted it to a domain of positive numbers. The resync needed an operator.

**Cause.** The conversion failed on the values that the replica had negated.

**Fix.** A missed `ALTER TABLE` that fails and names such a column runs once more, with the values moved above a large offset. If it
fails again, both steps are rolled back.

**Rejected.** Negating only unique columns: a later statement can add the unique index.

A statement that takes neither negative nor large values, such as `CHECK (number BETWEEN 1 AND 999999)`, failed even so. The retry now also tries
six smaller offsets, so a statement that cannot succeed runs up to eight times.

**Test.** `TestMissedVolatileDefaultKeepsRowsThatThePrimaryLacks` and `TestMissedSequenceValuesDifferFromThoseOfThePrimary`.
