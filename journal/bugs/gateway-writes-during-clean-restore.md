# A gateway session wrote to a primary during a restore with `--clean`

Found by the tester of the restore fixes, a model.

**Symptom.** A session that was open before the restore got inserts acknowledged while the indexes were built. They reached no replica.

**Cause.** The gateway checked the database once for each monitor connection, and that connection outlives such a restore.

**Fix.** The monitor's check of each second reads the OID of `lagproof.fence`. When it changes in one run of the server, the gateway
closes its connections there, and a new monitor refuses the database until the restore is complete.

**Rejected.** Ending the sessions as soon as the schema or the publication is missing would also end them at an `uninstall` that the
gateway has not learned of, and would still leave the second until the next check.

**Second fix.** The restore drops the event triggers, publications and triggers first, and nothing in the database can then refuse a
write. So the gateway's query after each commit also reads the publications, the slots and the fence's OID. If a publication is missing while
a slot exists, the response waits, and the session ends with 08007 at the timeout or when the OID changes. An `uninstall` drops the slots
first, and the end of the migration releases the wait. Without any slot no write is logged, with or without a restore, and the gateway does not wait.

**What remains.** Without a slot, missing publications look like the emergency SQL, after which a gateway that reaches no coordinator must
keep serving. A write just before that restore would be lost too, because nothing logs it. No fix was tried.
`restore/clean_restore_without_slots_loses_gateway_write` in `test/knownbugs` shows it.

**Cost.** During a migration, a primary without a synchronous standby now costs that shared round trip for each transaction too.

**Tests.** `TestSessionEndsWhenARestoreReplacesItsDatabase`, `TestCommitIsNotAcknowledgedAfterARestoreHasDroppedAPublication` and
`TestCommitWithoutAPublicationIsAcknowledgedOnceTheMigrationHasEnded` in `internal/gateway`.
