# An upgrade fenced an intact primary that had restarted without its slot

Found by the second tester of the restore fixes, a model. It was a regression of [those fixes](../decisions/primary-continuity.md).

**Symptom.** The nodes of fe3df62 stopped under load. The primary restarted and lost its slot. The upgraded store kept it
fenced until an operator accepted a loss that had not happened.

**Cause.** The log ended up to a second after the anchor, and an earlier release sets no `logged_lsn` for that second.

**Fix.** For such a schema alone, three facts together count as proof: the log ends within 15 s of the anchor, the WAL
reaches past that end, and each logged transaction after the anchor is committed according to `pg_xact_status`. fe3df62
required only the first two, with a minute.

**Not solved.** A backup of an earlier release from the last 15 s of the log passes, if it has no slot and has reused and
committed every missing transaction ID before a store sees it.

**Tests.** `TestPrimaryThatOnlyLostItsSlotProvesThatItHoldsTheLog`,
`TestRecentBackupOfAnEarlierReleaseWithoutASlotStaysFenced`.
