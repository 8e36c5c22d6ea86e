# A cast to another name of the new type stopped a resync

Found by the tester of the earlier fixes, a model, as a regression. A gap deleted a row and ran
`ALTER id TYPE bigint USING id::int8`. The key counted as computed, so the resync waited for an operator.

**Cause.** The pattern for a plain cast needed the same single word twice.

**Fix.** `remove_plain_casts` compares the two names with `to_regtype`, and their lengths or precisions as text. `char` and `bit`
still need the same spelling, because they have a default length. A quoted, qualified or array type still counts as computed.

**Test.** `TestResyncCountsAColumnAsConvertedUnlessItIsOnlyCast`.
