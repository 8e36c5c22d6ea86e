# A Sync ahead of COPY data leaked a transaction

- **Found by** the gateway tester, a model.
- **Symptom.** In transaction mode the client hung. After it left, its transaction and permit stayed, and every cutover
  aborted.
- **Cause.** The gateway held the Sync until the COPY had ended, and so never read the data. Nothing watched a client's
  socket during such a wait.
- **Fix.** The wait ends when the COPY begins. Once a second, the gateway also ends each waiting session whose client has
  closed its socket.
- **Tests.** `TestSyncAheadOfCopyDataDoesNotBlockTheCopy` and
  `TestClientThatLeavesWhileItsRequestIsHeldReleasesItsTransaction` in `internal/gateway`.
