# A provider's schema `public` stopped the initial copy

**Found by** the tester of the schema fixes, a model.

**How it showed.** lagproof's role could not act as the owner of the target's schema `public`, and the source had changed that schema's grants.
`start` passed, and the copy stayed at "must be owner of schema public".

**Cause.** `pg_dump` then also writes the schema's comment, and its owner unless that is the default. Both statements need the owner. The grants only warn.

**Fix.** The restore ignores a missing privilege in those two statements. A different owner or grant blocks a cutover by name; comments are not compared.

**Test.** `TestRestoreNeedsNoOwnershipOfSchemaPublic` in `internal/schema`, which failed without the fix.
