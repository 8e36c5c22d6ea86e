# EUC_JP characters changed while the verdict was a match

Found by the apply tester, a model. From EUC_JP to EUC_JP, `0xADF0` arrived as `0xA2E2`. `verify` matched, the cutover committed,
and the application no longer found its rows by name.

**Cause.** Copy, capture and hashing all read UTF-8, so the proof cannot see a conversion that is not injective. A search of every
one-, two- and three-byte character of every server encoding found such characters in EUC_JP and EUC_TW. EUC_JIS_2004 has pairs of
characters that convert to the same text as one other character.

**Fix.** `check` and `start` refuse a table with a value that changes in the round trip. That search has a time limit, and a value
can be written later, so a primary in one of the three encodings also blocks a cutover as `encoding:NAME` until the operator
accepts it.

This ends the silent cutover, not the wrong verdict: for a value written after `start`, `verify` still reports a match, and that
stays a known issue. Moving the stored bytes would fix it. It was not built, because the encoding of the log would then differ
between migrations, stored logs are UTF-8, and names travel in JSON.

**Cost.** A cutover from these encodings needs one acceptance.

**Test.** `TestCharactersThatChangeInUTF8AreRefusedAndBlockACutover` in `internal/schema/preflight`. Without the fix `check` finds
no error.
