# Writers that waited for the confirmation took the connections that it needed

Found by the tester of the core, a model. It was a regression of [the start confirmation](../decisions/primary-continuity.md).

**Symptom.** A primary came up a few seconds before its nodes. Each direct write waited 15 s, so the client's pool grew
to `max_connections`. The log store and the operator then got SQLSTATE 53300 for ever.

**Cause.** A waiting writer kept its backend, whatever was left for the log store.

**Fix.** A writer counts the free slots when it begins to wait, and again each second. If fewer than ten are free, it
ends its own session, or fails at once if lagproof's role may not signal it. Failing alone would not do in general,
because a pool keeps the connection, and lagproof's other services can take the slots that were left.

**Cost.** On a nearly full server, a direct write just after a start or failover loses its session instead of waiting.

**Test.** `TestUnconfirmedWriterGivesUpItsSlotOnAFullServer`.
