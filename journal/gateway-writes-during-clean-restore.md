# A gateway session wrote to a primary during a restore with `--clean`

Found by the tester of the restore fixes, a model.

**Symptom.** A session that was open before the restore got inserts acknowledged while the indexes were built. They reached no replica.

**Cause.** The gateway checked the database once for each monitor connection, and that connection outlives such a restore.

**Fix.** The monitor's check of each second reads the OID of `lagproof.fence`. When it changes in one run of the server, the gateway
closes its connections there, and a new monitor refuses the database until the restore is complete.

**Rejected.** Ending the sessions as soon as the schema or the publication is missing would also end them at an `uninstall` that the
gateway has not learned of, and would still leave the second until the next check.

**Not solved.** The restore drops the event triggers, publications and triggers first, and nothing in the database can then refuse a
write. From then until a second after the schema is created again, a write is acknowledged and not logged:
`restore/gateway_writes_at_start_of_clean_restore` in `test/knownbugs`.

**Test.** `TestSessionEndsWhenARestoreReplacesItsDatabase` in `internal/gateway`.
