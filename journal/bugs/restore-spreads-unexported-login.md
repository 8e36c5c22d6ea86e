# A restore spread a login that had been revoked

A regression, found by the tester of the later restore fixes, a model. The backup had a `LOGIN` that no replica had received yet,
and that was revoked later. The replicas adopted it.

**Cause.** A value that differed from both records counted as a change after the restore.

**Fix.** If a replica has a later record than the backup, such a value is not adopted, and `status` names it.

**Cost.** The primary keeps the value until the operator decides. A value that was added between the restore and its fence is
named too.

**Test.** `TestRestoreNamesTheRoleChangesThatItCannotRepeat` in `internal/schema`.

The primary [still accepted that login](rolled-forward-primary-accepts-revoked-login.md).

The tester of this fix, a model, found that it missed a removed `CONNECTION LIMIT`, `VALID UNTIL` or `NOINHERIT`, whose absence is the
permissive value. These count too; the case "unexported removal of a limit" shows it.
