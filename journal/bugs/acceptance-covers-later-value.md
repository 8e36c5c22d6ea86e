# An acceptance covered a value that nobody had seen

Listed as a known limit, and reproduced by a tester, a model. The operator accepted `TimeZone` Europe/London on the
target. The setting became Asia/Tokyo, the cutover committed, and an invoice's date changed.

**Cause.** An acceptance stored only the condition's name.

**Fix.** A condition about a setting, collation, schema property or role carries the digests of both values, and an
acceptance stores them. It stores a set and not a pair, so the rollback needs no second acceptance.

**Cost.** A changed value needs another `accept`. Values that can be secret, those of custom and role settings, are not
bound, because a digest in a report would let a reader test guesses. An acceptance that an earlier release stored still
covers every value.

**Test.** `TestAcceptanceCoversOnlyTheAcceptedValues` in `internal/observe/status`.
