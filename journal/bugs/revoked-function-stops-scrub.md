# A revoked check function stopped the scrub of its table

**Found by** the tester of the changes to apply and replay, a model.

**How it showed.** After the owner lost `EXECUTE` on a function of a check, the scrub of that table never ended.

**Cause.** lagproof demanded that privilege before each statement, although a read calls no check.

**Fix.** The statement runs as the owner, and the server decides.

**Open.** The scrub of a table with user code still stops if the owner cannot read it, as without `USAGE` on its schema:
`replay/revoked_schema_stops_scrub`. A reader on the primary must change no privilege. Other tables are scrubbed.

**Test.** `TestRevokedFunctionsAndSchemasStopNeitherTheApplierNorARead` in `internal/replica`.
