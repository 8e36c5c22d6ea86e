# Transaction mode refused a cursor over a query named hold

- **Found by** the gateway tester, a model.
- **Symptom.** `DECLARE c CURSOR FOR WITH hold AS (...) ...` was refused as a cursor `WITH HOLD`.
- **Cause.** The scanner searched the whole statement for the two words.
- **Fix.** It stops at `FOR`.
- **Test.** `TestQueryNamedHoldIsNoHoldableCursor` in `internal/gateway/sqlscan`.
