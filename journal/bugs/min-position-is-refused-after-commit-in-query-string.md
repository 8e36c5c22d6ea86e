# min_position was refused after a query string that ended its transaction

- **Found by** a tester of the gateway, a model, as a lead. A package test confirmed it.
- **Symptom.** After `SELECT ...; COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ` in one string, `SET lagproof.min_position` made the
  next query fail with 25001, although the new transaction had no snapshot.
- **Cause.** Only an idle status, or a string without a query, ended a snapshot for the gateway.
- **Fix.** So does a string that has no query after its last end of a transaction, once the server reports that it has succeeded.
- **Rejected.** Trusting the text alone: after an error the server skips the `COMMIT`, and `ROLLBACK TO` returns to the old snapshot.
- **Test.** `TestQueryStringThatEndsItsTransactionEndsItsSnapshot` in `internal/gateway`.
