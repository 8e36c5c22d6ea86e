# A function's variable types passed between clients that use SET LOCAL

- **Found by** a developer, a model, who wrote a script for what an earlier fix had left.
- **Symptom.** In transaction mode with `SET LOCAL search_path`, 12.34 was stored as another tenant's 12.
- **Cause.** The pool key held the session's schemas, but a transaction can change them after its connection was chosen.
- **Fix.** The key no longer predicts the path. The gateway reads the unqualified types in each `DECLARE` section, and every
  2 s asks what they resolve to in each schema. If any has two results, a backend serves one client only. If any result
  changes, as after `ALTER COLUMN TYPE`, used backends are replaced, because a new login must not inherit the old type.
- **Rejected.** Exchanging the connection at `SET LOCAL` is impossible once the transaction has run a query. Failing that
  transaction with 40001 would refuse ordinary use.
- **Cost.** Such a database pays a login at each change of client, also if its clients never change their path or share one.
  `%TYPE` of columns that are equal in all schemas, and functions with their own `search_path`, cost nothing. DDL takes
  effect up to 2 s late.
- **Test.** `TestFunctionTypesFollowALocalSearchPathAndLaterDDL` in `internal/gateway`.
