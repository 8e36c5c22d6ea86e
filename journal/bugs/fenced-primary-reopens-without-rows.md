# A fenced primary reopened without the missing rows

Found by the apply tester, a model.

**Symptom.** A restored primary was fenced. After a write to another database it opened by itself, and the replicas lost
1,000 rows.

**Cause.** Each retry collected the evidence again before it read the fence, and the WAL had grown past the log's last
LSN.

**Fix.** `held` is read first, and records the position that the primary must reach. Only the generation that follows a
roll-forward or the operator's decision reopens it.

**Cost.** None.

**Test.** `TestRestoredPrimaryWithoutASlotStaysFenced/recent_backup`.
