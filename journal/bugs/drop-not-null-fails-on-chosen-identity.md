# DROP NOT NULL failed on the identity that lagproof chose

**Found by** the tester of the known limits, a model.

**How it showed.** The statement failed on the unique column of a table without a primary key.

**Cause.** PostgreSQL protects the columns of a replica identity, and checks that before an event trigger learns the table.

**Fix.** At the start of an `ALTER TABLE`, a trigger finds the table and column in the statement's tokens. If lagproof chose that
identity, it first runs `REPLICA IDENTITY FULL` as the client. That is captured as a statement of its own, so the copies agree
even if the text misled the trigger. `uninstall` restores the original identity.

**Cost.** The table then has no key, as after the manual step that this replaces. The application's event triggers see the
additional statement. In a query string with several statements it runs before the first `ALTER TABLE`.

**Test.** `TestDropNotNullReplacesOnlyTheIdentityThatLagproofChose` in `internal/schema`.

**PostgreSQL 18.** `DROP CONSTRAINT` of the column's `NOT NULL` failed in the same way, as the tester of the changes to replay, a model, saw. The trigger now
looks that name up in `pg_constraint`. `TestDropOfANotNullConstraintReplacesTheIdentityThatLagproofChose` failed without that.

**Open.** Without event triggers, no code of lagproof runs before the statement, so it fails until the table has `REPLICA IDENTITY FULL`:
`replay/drop_not_null_fails_without_superuser`.
