# Type IDs were not translated after a schema was renamed

- **Found by** the gateway tester, a model, by reading.
- **Symptom.** After `ALTER SCHEMA ... RENAME` and a cutover, a session received the target's ID for a type of that schema.
- **Cause.** The gateway matches types by qualified name, and read a copy's names again only if `pg_type` had changed.
- **Fix.** A change of a type's row in `pg_namespace` counts too.
- **Test.** `TestTypeIDIsTranslatedAfterItsSchemaWasRenamed` in `internal/gateway`.
