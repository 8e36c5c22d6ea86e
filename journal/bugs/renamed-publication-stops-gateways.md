# A renamed publication stopped the gateways

- **Found by** a tester of the gateway's fixes, a model.
- **Symptom.** After `ALTER PUBLICATION lagproof_4 RENAME TO renamed`, no gateway acknowledged a statement until an operator acted.
- **Cause.** The event triggers refused only [the drop](dropped-empty-publication-stops-gateways.md).
- **Fix.** They also refuse to alter a publication if it then has none of lagproof's 16 names, and one of those is missing.
- **Cost.** While one is missing for another reason, the application cannot change its own publications' names, owners or options.
- **Test.** `TestDropOfLagproofsPublicationIsRefused` in `internal/schema`.
