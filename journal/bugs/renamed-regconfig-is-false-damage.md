# A rename made `regconfig` values look damaged

- **Found by** the tester of the fixes to the fence, a model.
- **Symptom.** After a text search configuration was renamed, the scrub reported the rows that named it as damaged. So it did
  for a domain over `regclass`.
- **Cause.** The fingerprint knew only five of the types whose text is a name, and looked into no domain or composite.
- **Fix.** It knows all eleven, at any depth of domains, arrays and composites.
- **Limit.** The rename of a role fires no event trigger, so it is in no history. `renamed_regrole_is_false_damage.sh` shows this.
  A hash of all roles in the fingerprint was considered and not built. It changes with each `CREATE ROLE`, so only a small table could
  depend on it, and it misses a rename that is undone between two reads of the catalog.
- **Test.** `TestRenameCountsIdentifyTheFormerName` in `internal/pg/catalog`.
- **Renamed roles, still open.** Adding each role's name and OID to the rename counts was designed and not built. The table would be indexed again as soon
  as one copy has the new name, and since each server's roles are renamed separately, one false report of damage would become a mismatch and a repair.
