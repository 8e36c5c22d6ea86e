# An imported incident never closes

**Found by.** The verification tester, a model.

**How it showed.** After a promotion, `repair --accept-overwritten` accepted the old primary's row, but its incident
stayed open.

**Cause.** The import did not add the incident to the ledger's summary, so the acceptance updated an empty one.

**Fix.** An open incident is imported through the row writer.

**Cost.** None. The mismatch still needs the acceptance.

**Test.** `TestAcceptanceClosesAnImportedIncident`.
