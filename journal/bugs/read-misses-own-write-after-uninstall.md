# A read missed its own write after uninstall

- **Found by** the gateway tester, a model.
- **Symptom.** `lagproof.write_position` was 0, and the other sites' read endpoints served their frozen copies until
  `max_staleness` had passed.
- **Cause.** Writes have no position once the migration has ended, but those copies still counted as streaming.
- **Fix.** From then on only the primary's site serves reads.
- **Test.** `TestReplicasReadEndpointRefusesWhatItCannotKeepCurrent` in `internal/gateway`.
