# The scanner missed two assignments by set_config

- **Found by** the gateway tester, a model, from reading.
- **Symptom.** A cutover lost the seed of `set_config('seed', ...)`, and a read endpoint ignored a `lagproof.min_position`
  that a function assigned.
- **Cause.** The scanner knew only `SET seed`, and a read endpoint read the settings again only after the session's own
  assignments.
- **Fix.** Both forms set the seed, and a function that names a read requirement counts as an assignment.
- **Tests.** `TestSessionWhoseRelationOrArgumentCreatedHiddenStateEndsAtACutover` and
  `TestReplicasReadEndpointRefusesWhatItCannotKeepCurrent` in `internal/gateway`.
