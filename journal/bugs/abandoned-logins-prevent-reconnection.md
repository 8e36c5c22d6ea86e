# Abandoned logins kept every client from reconnecting

- **Found by** the gateway tester, a model.
- **Symptom.** After a gateway's restart, 500 clients with a login timeout of 5 s retried. About 100 got in, and then none.
- **Cause.** Logins waited in arrival order for a server connection, and each was completed although its client had left.
- **Fix.** The newest login goes first, and one whose client has closed its socket is dropped. Dropping alone would not do,
  because the oldest remaining client leaves during its own login.
- **Cost.** That order [starved earlier logins](reconnecting-clients-starve-earlier-logins.md), so it now applies to every second one.
- **Test.** `TestLoginSlotAlternatesBetweenTheOldestAndTheNewestWaiter` in `internal/gateway`.
