# Assigning the same search_path changed a prepared literal

- **Found by** the tester of the gateway fixes, a model. It was a regression.
- **Symptom.** After `SET search_path` with the same value and another `TimeZone`, a prepared `INSERT` stored another instant
  than on a direct connection.
- **Cause.** The gateway counted assignments in the SQL text. PostgreSQL compares the values, at each use of the statement.
- **Fix.** The gateway reads the path, the role and the literals' settings from the server at the Parse and before each Bind,
  and applies the same rule. A move repeats the Parse under the recorded path, so the target's plan cache continues from the
  same state. The scanner's flag and the setting `lagproof.saved_settings` are gone.
- **Not chosen.** Reading only when a reported setting has changed misses local assignments. `current_schemas` would be more
  exact than the text of the path, but can create a temporary schema.
- **Limit.** Another spelling of the path, and another role, count as a change. PostgreSQL may also convert the literals
  then, as after any [invalidation](prepared-literal-ignores-invalidation.md).
- **Cost.** In both modes, one more query without a round trip for each use of a prepared query that has a string with two
  digits. An unnamed statement that is bound in the batch of its Parse needs none. A repeated Parse costs a round trip.
  On an overloaded machine a trivial query took 0.84, 0.89 and 0.81 ms with such a string, and 0.49, 0.46 and 0.80 ms without.
- **Test.** `TestDateLiteralIsConvertedAgainExactlyWhenTheSearchPathDiffers` in `internal/gateway` compares with a direct connection.
