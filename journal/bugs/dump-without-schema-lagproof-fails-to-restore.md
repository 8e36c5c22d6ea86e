# A dump without schema `lagproof` did not restore

Found by the tester of the operator's tools, a model.

**Symptom.** The manual advises `--exclude-schema=lagproof` for an unprivileged role. `pg_restore --single-transaction` then restored
nothing, because the dump's triggers call functions of that schema.

**Cause.** A trigger is dumped with its table, event triggers and publications belong to no schema, and `pg_dump` has no option that
omits triggers.

**Fix.** The advice now includes the restore, with a list that leaves those entries out.

**Rejected.** Letting every role read the schema would expose quarantined rows and captured passwords.

**What remains.** A replica identity is part of its table's entry in the dump, so the restored table keeps the one that lagproof chose:
`restore/dump_without_schema_keeps_replica_identity` in `test/knownbugs`. No row is affected.

**Test.** `TestDumpWithoutSchemaLagproofRestoresAsTheManualSays` in `internal/schema` runs the manual's commands, and compares the
result with the schema before `start`.
