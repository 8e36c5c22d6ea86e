# A restored site forked from an unreachable replica

Found by the tester of the known bugs, a model.

**Symptom.** A row had reached only one replica, which was cut off while the primary site was restored. The primary
accepted other writes, so neither history could be kept whole.

**Cause.** A replica could object only when it next read the log.

**Fix.** Log stores that have restarted confirm the primary only after every replica's agent has reported its last
transaction.

**Cost.** See [primary-continuity.md](../decisions/primary-continuity.md). The primary is then fenced, but not rolled forward from a
replica.

**Test.** `TestRestartedSiteAcceptsWritesOnlyAfterEveryReplicaHasAnswered/later_transaction`.
