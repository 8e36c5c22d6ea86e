# A prepared transaction committed on a revoked primary

A known limit, which the tester of the known issues, a model, reproduced.

**Symptom.** Five seconds after the old primary had begun to refuse writes, it acknowledged `COMMIT PREPARED`. The row reached no other site.

**Cause.** No trigger fires for that statement, and terminating sessions does not end a prepared transaction.

**Fix.** The node that revokes the epoch rolls back each prepared transaction of the database as its owner, and logs its identifier.

Committing them would have kept their rows in `lost-changes`, but as changes that the application may never have decided to commit.

**Cost.** The rows of such a transaction are not in `lost-changes`, which [only names it](lost-changes-omits-prepared-transactions.md). A transaction whose owner
lagproof's role cannot become stays prepared and is logged as an error. A commit in the milliseconds before the rollback still succeeds.

**Tests.** `TestPreparedTransactionsAreRolledBackAsTheirOwners`. `TestPreparedTransactionCannotCommitOnASupersededPrimary` replaces a test that required the commit to succeed.
