# A restored primary accepted an expired login

A regression, found by the tester of the later restore fixes, a model. A role had been disabled with `VALID UNTIL` after the
cutover that the backup preceded.

**Cause.** Only a value that the backup had could keep the fence closed.

**Fix.** A missing `VALID UNTIL`, `CONNECTION LIMIT` or `NOINHERIT` keeps it closed too.

**Cost.** The operator repeats that change. A missing setting or role is only named by `status`.

**Test.** `TestRestoreNamesTheRoleChangesThatItCannotRepeat` in `internal/schema`.
