# DISCARD ALL cleared application_name for the rest of its batch

- **Found by** a developer, a model, who read what [an earlier fix](reset-clears-application-name-in-its-transaction.md) had left.
- **Symptom.** In transaction mode, a statement between `DISCARD ALL` and the next Sync read or stored an empty name.
- **Cause.** The gateway assigned the name only after the batch, because an assignment opens a transaction in which a later `VACUUM` or
  `DISCARD ALL` would fail.
- **Fix.** If the batch continues, the gateway assigns the name and ends that transaction with a Sync that the client does not see.
  `DISCARD ALL` has committed and closed every portal by then, so that Sync commits nothing of the client's.
- **Cost.** One round trip in such a batch.
- **Test.** `TestApplicationNameFollowsDiscardAllInItsBatch` in `internal/gateway`.
