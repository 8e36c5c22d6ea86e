# The query for declared types stalled sessions

- **Found by** the tester of the gateway fixes, a model. It was a regression.
- **Symptom.** With 1,000 tenant schemas, `SELECT 1` stalled for 2 s. With 2,200 the query timed out, and a function rounded a value
  with another tenant's scale.
- **Cause.** Every 2 s, the monitor connection resolved each declaration in each schema. A failure read as "no ambiguous function",
  and discarded the other effects of functions.
- **Fix.** The query runs only in transaction mode, after a change of the named types, on its own connection, and reads each table
  once. While its result is unknown, clients share no connection.
- **Cost.** In transaction mode the monitor connection still sums the row versions of those tables' columns every 2 s. Two schemas
  with a declared table of the same name still end the sharing of connections, even if no client changes its `search_path`.
- **Test.** `TestUnknownFunctionTypesEndTheSharingOfConnections` in `internal/gateway`. The stall has no Go test, because it would be timed.
