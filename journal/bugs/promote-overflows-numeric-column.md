# `promote` moved a sequence past its `numeric` column

Found by the tester of the cutover fixes, a model. A `numeric(6)` key took its default from a sequence. After `promote`, every insert failed with "numeric field
overflow". By reading, the emergency SQL's estimate had no column limit at all.

**Cause.** Only `smallint` and `integer` columns limited the margin, and only in the promotion's code.

**Fix.** `lagproof.list_sequence_limits` also counts the digits of `numeric`, `varchar` and `char`. The promotion, the roll-forward and the emergency SQL use it.

**Cost.** Only the type is known. A prefix in the default, or a check constraint, can leave fewer values.

**Tests.** `TestPromotionKeepsASequenceWithinItsColumns`, `TestReleasedSequenceWithoutAnIntegerColumnPassesThePrimarysSample`.
