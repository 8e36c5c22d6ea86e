# A gateway read a primary that had revoked its epoch

- **Found by** the tester of the known issues, a model.
- **Symptom.** After `promote`, a session that lagproof's role may not terminate read the old primary for up to 2 s after
  that had learned of it.
- **Cause.** The revocation ends the gateway's own connections, but the gateway noticed only at its next check, and kept its
  lease.
- **Fix.** Unless lagproof's role is a superuser, the gateway blocks on one more idle connection, and gives up the lease as
  soon as the server ends it. What remains is the time that this takes to reach the gateway.
- **Cost.** One connection to the primary for each gateway and shard in use.
- **Test.** `TestRevocationEndsTheLeaseOfASessionThatItCannotTerminate` in `internal/gateway`.
