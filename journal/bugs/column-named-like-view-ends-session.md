# A column named like a view ended a session at a cutover

- **Found by** the tester of the gateway fixes, a model. It was a regression.
- **Symptom.** `SELECT id, sample FROM inspection` led to 57P01, because an unused view `sample` calls `setseed`.
- **Cause.** The scanner took any name after a comma for a relation.
- **Fix.** It does not between `SELECT` and the next `FROM` or closing parenthesis. Elsewhere it still errs towards ending the session.
- **Test.** `TestSessionWhoseRelationOrArgumentCreatedHiddenStateEndsAtACutover` in `internal/gateway`.
