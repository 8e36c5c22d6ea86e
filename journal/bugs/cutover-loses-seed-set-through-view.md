# A cutover lost the seed that a view had set

- **Found by** a developer, a model, who wrote a script for what an earlier fix had left.
- **Symptom.** A session read a view whose function calls `setseed`. After a cutover, `random` silently left the series.
- **Cause.** The gateway followed calls from function to function, but not from a relation to its functions.
- **Fix.** The call graph now has relations. `pg_depend` gives the functions of views, rules, policies, triggers, defaults
  and checks. A name counts as a relation only where the grammar allows one, and a trigger or default only for the target of
  a write. Constant strings of `EXECUTE` and `query_to_xml` count as SQL.
- **Limit.** No query can read the seed or tell whether it was set, so SQL that is computed at run time stays unseen. So does
  a trigger that fires only on a partition or through a foreign key.
- **Cost.** The check every 2 s also sums `pg_rewrite` and the dependencies on functions. A session that wrote to a table
  whose trigger makes a lasting assignment to a computed name now ends at a cutover, instead of losing that setting.
- **Test.** `TestSessionWhoseRelationOrArgumentCreatedHiddenStateEndsAtACutover` in `internal/gateway`.
