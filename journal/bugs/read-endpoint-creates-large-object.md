# A read endpoint created a large object

- **Found by** the gateway tester, a model.
- **Symptom.** On PostgreSQL 15, `lo_from_bytea` succeeded on a replica's read endpoint.
- **Cause.** That version allows writes of large objects in a read-only transaction, and no trigger sees them.
- **Fix.** On version 15 the endpoint refuses those functions by name, also in the bodies of functions. A driver's call by
  object ID ends the session with 25006.
- **Limit.** Computed SQL evades this, like the other guards of a read endpoint.
- **Test.** `TestReplicasReadEndpointRefusesWhatItCannotKeepCurrent` in `internal/gateway`.
