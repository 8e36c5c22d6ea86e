# `promote` moves a sequence past what a prefixed code can hold (open)

Found by the developer who [limited the margin by a column's type](promote-overflows-numeric-column.md), a model. A `varchar(10)` key is `'INV-' || nextval(...)`.
`promote` skips a million values, and every insert then fails with "value too long". By reading, the roll-forward and the emergency SQL do the same, and a check
constraint on the column has that effect too.

**Cause.** The type allows ten digits, and the default's expression only six.

**Not tried.** The limit follows only from evaluating the application's expression with trial values, which can have side effects. A `MAXVALUE` on the
sequence, or a smaller `--sequence-margin`, avoids it, and `setval` ends it.

**Test.** `test/knownbugs/testdata/cutover/promote_overflows_prefixed_code.sh`.
