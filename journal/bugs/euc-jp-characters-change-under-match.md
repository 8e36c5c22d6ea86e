# EUC_JP characters changed while the verdict was a match

Found by the apply tester, a model. From EUC_JP to EUC_JP, `0xADF0` arrived as `0xA2E2`. `verify` matched, the cutover committed,
and the application no longer found its rows by name.

**Cause.** Copy, capture and hashing all read UTF-8, so the proof cannot see a conversion that is not injective. A search of every
one-, two- and three-byte character of every server encoding found such characters in EUC_JP and EUC_TW. EUC_JIS_2004 has pairs of
characters that convert to the same text as one other character.

**First attempt.** `check` searched for such values, and a primary in one of the three encodings blocked a cutover until the
operator accepted it. The search has a time limit and a value can be written later, so `verify` still reported a false match.
Moving the stored bytes was considered and not built: stored logs are UTF-8, and names travel in JSON.

**Fix.** No such value reaches a digest. The initial copy and the scrub, which builds every digest that the log does not, fail at the
row and name it. The row trigger `lagproof_encoding` refuses a later write. The same trigger on `lagproof.marker` refuses DDL text and
resent rows. The agent adds the trigger to the tables of an earlier release. Only such a migration still needs the acceptance,
because its rows were copied unchecked.

**Cost.** In these encodings, each written or scrubbed row is converted to text and back, and the few duplicate characters cannot be
stored during the migration.

**Test.** `TestCharacterThatUTF8CannotCarryIsRefusedAtTheWrite` and `TestCopyNamesACharacterThatWouldChangeAndResumesAfterItsCorrection` in
`internal/replica`, `TestUpgradeAddsTheEncodingTriggerAndKeepsTheUncheckedRowsAsACondition` in `internal/schema`, and
`TestCharactersThatChangeInUTF8AreRefused` in `internal/schema/preflight`.
