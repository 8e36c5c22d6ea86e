# `promote` moves a sequence past what a prefixed code can hold

Found by the developer who [limited the margin by a column's type](promote-overflows-numeric-column.md), a model. A `varchar(10)` key is `'INV-' || nextval(...)`.
`promote` skips a million values, and every insert then fails with "value too long". By reading, the roll-forward and the emergency SQL do the same, and a check
constraint on the column has that effect too.

**Cause.** The type allows ten digits, and the default's expression only six.

**Fix.** The limit also follows from the default's text, as the server prints it: a concatenation of constants and the value, and the width of
an `lpad` or `to_char` around the value. `lpad` truncates, so it would have repeated codes instead of failing. Any other expression adds no limit,
because a margin that is too small repeats values.

**What remains.** A check constraint, or a default with another function. That limit follows only from evaluating the application's expression with
trial values, as lagproof's role and with any side effects; this was not tried. A `MAXVALUE` on the sequence, or a smaller `--sequence-margin`,
avoids it, and `setval` ends it.

**Tests.** `TestPromotionKeepsASequenceWithinItsFormat`. A comparison in a check constraint was added later. `cutover/promote_exceeds_trigger_limit` in `test/knownbugs` is expected to fail.
