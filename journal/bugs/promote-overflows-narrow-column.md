# `promote` moved a sequence past its column's type

Found by the core tester, a model. A `smallint` key took its default from a `bigint` sequence. After `promote`, every insert failed with "out of range".

**Cause.** The margin was limited only by the sequence's own range. The roll-forward of a restored primary shares that code.

**Fix.** It is also limited by each `smallint` or `integer` column, or domain, whose default uses the sequence. A column that the sequence has already
outgrown, as with `nextval(...) % 8`, limits nothing.

**Cost.** Such a sequence skips fewer values, which the preview names.

**Test.** `TestPromotionKeepsASequenceWithinItsColumns`.
