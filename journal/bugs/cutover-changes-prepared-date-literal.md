# A move changed the literals of a prepared statement

- **Found by** the tester of the known issues, a model.
- **Symptom.** A statement prepared under UTC counted 15 rows instead of 24 after a cutover, because the session had since
  chosen Tokyo. Transaction mode did the same at each change of client.
- **Cause.** A move deliberately [counted as an invalidation](../decisions/gateway-reset.md). A direct connection can give that result
  too, but only after DDL or `ANALYZE`.
- **Fix.** Each statement records the reported `DateStyle`, `IntervalStyle`, `TimeZone` and `standard_conforming_strings`. A
  repeated Parse runs between local assignments of those values. The session's own values wait in a setting on the server,
  because the gateway cannot know them in the middle of a batch. `DISCARD PLANS` is gone.
- **Limit.** The gateway cannot see an invalidation, so a statement whose literal PostgreSQL had converted again returns to
  its first meaning. If one batch both changes these settings and parses a statement, their order is unknown, and the current
  values apply.
- **Cost.** Three more statements without a round trip, only if the settings differ and the text has a string with a digit.
- **Test.** `TestDateLiteralKeepsTheSettingsOfItsParse` in `internal/gateway` compares with a direct connection. It replaces
  the test that required an invalidation.
