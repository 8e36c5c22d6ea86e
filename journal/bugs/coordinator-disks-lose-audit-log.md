# The audit log did not show that it had lost its entries

A known limit, which the tester of the known issues, a model, reproduced.

**Symptom.** After every coordinator lost its disk, `audit` printed a shorter log and exited with 0.

**Cause.** The nodes restore the topology from their caches, but have no copy of the records.

**Fix.** The transaction that restores a running migration's topology also adds the entry `audit_entries_lost`. The entries themselves are
still lost. An old disk that lacks only records, and no change of the topology, goes unnoticed.

**Test.** `TestAuditLogNamesTheLossOfItsEntries`.
