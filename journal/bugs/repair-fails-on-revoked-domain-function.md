# Repair fails after a revoke on the function of a key's domain

**Found by** the tester of the changes to replay, a model.

**How it showed.** After a table's owner lost `EXECUTE` on that function, `repair` failed with SQLSTATE 42501, and the mismatch stayed. Apply continued.

**Cause.** The lookup by key cast to the domain as the owner. A reader gets no temporary grant.

**Fix.** A read by key casts to the domain's base type, which calls no check. That costs a table with user code one catalog query for each read.

**Open.** A repair of the primary must evaluate the checks, and changes no privilege there, so it fails until the owner has `EXECUTE` again:
`replay/repair_of_primary_fails_on_revoked_function`. The lookup still casts to a domain inside an array or over a composite, enum or range.

**Test.** `TestLookupByKeyNeedsNoPrivilegeOnADomainsFunction` in `internal/schema`, which failed without the fix.
