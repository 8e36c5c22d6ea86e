# A primary restored from a recent backup was not fenced

Found by the tester of the operator's tools, a model.

**Symptom.** A base backup under a minute old started as an open primary, and a new insert replaced an acknowledged row
on the replica.

**Cause.** A WAL that is longer than the log's last LSN counted as proof, and a base backup ends with a segment switch.

**Fix.** The log store sets `lagproof.logged_lsn` before it logs a change, so a database that lacks the change has a
lower value. Without proof the primary is fenced.

**Cost.** See [primary-continuity.md](../decisions/primary-continuity.md).

**Test.** `TestRestoredPrimaryWithoutASlotStaysFenced/recent_backup`;
`TestPrimaryThatOnlyLostItsSlotProvesThatItHoldsTheLog` covers the opposite case.
