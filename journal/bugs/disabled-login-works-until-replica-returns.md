# A disabled login worked on a rolled-forward primary until a replica returned

Found while the roll-forward of roles was written, by a model.

**Symptom.** With the only replica down, the restored primary reopened with a `LOGIN` that had been revoked after its backup.

**Cause.** Only replicas held the later state of the roles, and a log store that has kept running reopens the primary without them.

**Fix.** The primary's agent records its roles every 5 s, and sends each export to the log stores of its site, which keep the latest
in memory. A recovery uses the latest record among the stores and the replicas. If every store restarted with the primary, the
confirmation waits for the replicas anyway.

**Rejected.** Waiting for a replica would stop writes during a link break. A file would put password verifiers on the stores' disks.

**Cost.** One more read of the roles on the primary every 5 s, and one message to each store for each export.

**Limit.** As before, a change of the last 5 s before the loss can be unknown. So can an earlier one, if the stores started in those 5 s
and no replica answers.

**Test.** The second restore of `TestPrimaryRestoredFromAnOldDiskIsRolledForward` in `test/e2e`.
