# An old primary commits a prepared transaction that lagproof cannot roll back

Open; the remainder of [an earlier fix](prepared-transaction-commits-after-revocation.md), listed in a review by a model. It needs a
transaction that was prepared before `promote` by a role that lagproof's role cannot become, such as a superuser.

## Why lagproof's role cannot prevent it

- Only the owner or a superuser may roll the transaction back.
- `COMMIT PREPARED` fires no trigger, waits for no lock that SQL can take, and is allowed in a read-only transaction. Deferred triggers
  have fired at `PREPARE TRANSACTION`, when the epoch was valid.
- The role can neither end a superuser's session nor, unless it owns the database, refuse new ones.
- `promote` cannot wait for the transaction, because it cannot reach that site.

The commit check could refuse `PREPARE TRANSACTION` in those sessions, but that would break two-phase commit on a healthy primary for the
whole migration. The node logs the transaction as an error. Membership in the owner's role, or a superuser, lets it roll back.

## Test

`cutover/prepared_commit_passes_revocation_without_superuser` in `test/knownbugs`, expected to fail.
