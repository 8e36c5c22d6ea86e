# A stopped target database prevents `cutover --abort` (open)

Found by the tester of the coordinator's fixes, a model. With one coordinator, the nodes and the target's server stop during an attempt, and only the
nodes return. The coordinator waits for that server, or for `region remove --force-quorum`.

**Cause.** Its only disk may be a copy from before the commit, and then only the target's fence knows the decision
([emptied nodes](emptied-nodes-forget-promotion.md)).

**Not built.** A source that has not voted proves that there was no commit, unless it was restored too. But such a source reopens by itself, so writes
continue already. After its vote, which is the case that stops writes, an abort could open it beside a target that has acknowledged writes.

**Test.** `cutover/stopped_target_database_prevents_abort.sh` in `test/knownbugs`.
