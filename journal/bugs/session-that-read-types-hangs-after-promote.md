# A session that had read pg_type hung after a promotion

- **Found by** the gateway tester, a model.
- **Symptom.** In transaction mode each of its statements waited 60 s and failed with 57P03, while new sessions worked.
- **Cause.** Translating its type IDs needs the lost site's types, and that failure was retried like an outage of the new
  primary.
- **Fix.** The session ends with 57P01, so that its client reconnects. Reading the types periodically would let it move, but
  an ID that is newer than the last read would then silently mean another type.
- **Test.** `TestSessionThatKnowsTheTypesOfALostSiteEnds` in `internal/gateway`.
