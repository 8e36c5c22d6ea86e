# A comment beside the key's name hid its conversion

Found by the tester of the earlier fixes, a model, as a regression. A gap deleted a row and ran
`ALTER id/* comment */ TYPE bigint USING id+100`. The resync took a row that the primary's storage had lost for the deleted one,
and removed it from the replicas' tables.

**Cause.** A column counts as converted only if the statement names it, and `list_names` did not end a word at an operator or
a comment.

**Fix.** Every ASCII punctuation character but `_` and `$` ends a word, for all callers.

**Test.** `TestResyncCountsAColumnAsConvertedUnlessItIsOnlyCast`.
