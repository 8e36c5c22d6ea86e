# `promote` makes a padded code repeat

Found by the schema tester, a model. A default is `'INV-' || lpad(nextval(...)::varchar, 6, '0')`. `promote` skipped a million values, `lpad` truncated
the next ones, and ten rows in a row silently got the same code. `to_char` with quoted text stored `INV-######`, and a `varchar(10)` with a cast or
`concat` in its default failed with "value too long".

**Cause.** The [limit from a default's text](promote-overflows-prefixed-code.md) recognized only a cast to `text`, a `to_char` format of digits alone, and `||`.

**Fix.** Casts to string and integer types are removed before the match. A `to_char` format counts its unquoted integer digits, and `concat` counts as
concatenation. `rpad`, `left`, `right` and a cast to `varchar(N)` also truncate silently, so they set a limit too.

**What remains.** Arithmetic or another function between `nextval` and the truncation, and a code that a function, a trigger or a domain's default builds.
Those can still repeat or fail. Their limit follows only from running the application's code with trial values; this was not tried.
The tester of this fix, a model, showed the same for `nextval('name'::text)`, a cast to `smallint` and a cast around a concatenation
(since fixed by `lagproof.list_sequence_expressions` and `list_sequence_bounds`). A `MAXVALUE` on the sequence avoids it.

**Test.** `TestPromotionKeepsASequenceWithinItsFormat`.
