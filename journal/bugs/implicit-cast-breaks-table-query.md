# An implicit cast to text made `start` fail

Found by the test suite. With an application's implicit cast from `bigint` to `text`, `start` could not read the table definitions.

**Cause.** A new catalog query joined a literal and a number with `||`, which such a cast makes ambiguous.

**Fix.** That query, and one of the resync with the same mistake, use `concat`. It costs nothing.

**Test.** `TestEventTriggersCastsAndPublicationsOfTheApplicationDoNotInterfere` in `test/e2e` failed without the first change.
