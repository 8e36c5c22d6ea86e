# A dump with a materialized view could not be restored

Found for a replica by the tester of the operator's tools, a model. For a primary it was a regression of [the restore
fixes](../decisions/primary-continuity.md).

**Symptom.** `pg_restore` failed at `REFRESH MATERIALIZED VIEW`, so with `--single-transaction` it restored nothing.

**Cause.** `pg_restore` refreshes views after it has created the event triggers, and the fence of a replica or of an
unconfirmed primary refuses DDL.

**Fix.** `lagproof.confirmed_oid` holds its own OID, which a restore changes. Until the next confirmation such a
database neither refuses nor captures a `REFRESH`. Its tables stay fenced.

**Not solved.** The restore still fails if the sequence happens to get its old OID, or if the dump is of a replica of an
earlier release.

**Test.** `TestDumpThatIsRestoredOnTheRunningServerIsFenced`.
