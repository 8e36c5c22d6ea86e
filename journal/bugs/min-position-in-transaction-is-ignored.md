# `min_position` was ignored inside a transaction block

Found by the gateway tester, a model. `BEGIN; SET lagproof.min_position = N; SELECT ...`, which psycopg sends by default, returned rows from
before N without an error.

**Cause.** The gateway read the session's settings only between transactions.

**Fix.** After a statement that may have assigned `min_position` or `max_staleness`, or undone that, the gateway asks the server for them ahead
of the next query, and waits if they have changed. Before the first query it uses `SHOW`, because `SELECT current_setting` would take the
snapshot that the wait must precede. `SHOW` fails for a setting that was never assigned, so it names only those of the client's statements.

Two cases cannot wait, and fail with 25001: a higher position after the snapshot of a `REPEATABLE READ` or `SERIALIZABLE` transaction, and a
query in the same string as the assignment.

**Cost.** One round trip to the local copy after each such statement.

**Test.** `TestRequirementThatATransactionAssignsIsChecked`.
