# The release of a replica identity ran as an earlier role

**Found by** the tester of the changes to replay, a model.

**How it showed.** A query string that changed its role before a `DROP NOT NULL` failed with `must be owner of table`.

**Cause.** The release ran at the string's first `ALTER TABLE`, as the role of that statement.

**Fix.** It omits the tables that the current role cannot alter. A later `ALTER TABLE` releases them.

**Test.** `TestDropNotNullReplacesOnlyTheIdentityThatLagproofChose` in `internal/schema`.
