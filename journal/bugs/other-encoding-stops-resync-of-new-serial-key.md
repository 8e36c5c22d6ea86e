# Another encoding stops the resync of a new serial key

**Found by.** The tester of the repair fixes, a model.

**How it showed.** From LATIN1 to UTF8, a gap with only `ADD number serial PRIMARY KEY` needed an operator.

**Cause.** `summarize_rows` hashed the bytes of the server encoding.

**Fix.** It hashes the UTF8 form, and the stored bytes only if a row has none.

**Cost.** One SHA-256 for each row while the statement holds its lock.

**Test.** `TestRowSummaryIsIndependentOfTheEncoding`.
