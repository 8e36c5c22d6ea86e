# The owner of schema `public` was not compared

- **Found by** the tester of the fixes to replay, a model.
- **Symptom.** After `REASSIGN OWNED`, a cutover succeeded, and the new owner got "permission denied for schema public".
- **Cause.** The comparison omitted that owner, in the belief that `pg_dump` never sets it. It omits only `pg_database_owner`.
- **Fix.** The owner is compared as a property whose difference can be accepted. The first fix made it an unconditional blocker; the tester of
  the latest schema fixes, a model, found that a provider's owner then stopped every cutover.
- **Cost.** If the source has the default owner and a provider has given the target's schema another, the operator must change or accept it.
- **Test.** `TestReassignedSchemaPublicBlocksACutover` in `internal/schema`, which failed without the fix.
