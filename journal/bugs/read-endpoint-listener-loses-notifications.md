# A listener on a read endpoint lost its notifications

- **Found by** the gateway tester, a model.
- **Symptom.** `LISTEN` on the source's read endpoint worked until a cutover, and then silently received nothing.
- **Cause.** A read endpoint stays with its site's copy, and notifications are not replicated.
- **Fix.** It refuses `LISTEN` with 25006, as a standby does.
- **Test.** `TestReplicasReadEndpointRefusesWhatItCannotKeepCurrent` in `internal/gateway`.
