# Repair fails after a revoke on the function of a key's domain

**Found by** the tester of the changes to replay, a model.

**How it showed.** After a table's owner lost `EXECUTE` on that function, `repair` failed with SQLSTATE 42501, and the mismatch stayed. Apply continued.

**Cause.** Probably the lookup by key, which casts to the domain as the owner. A reader gets no temporary grant.

**Open.** No fix was tried: `replay/repair_fails_on_revoked_domain_function`. The lookup could cast to the domain's base type.
