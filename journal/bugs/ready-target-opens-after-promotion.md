# A lost site that had never opened did so after its restart

Found by the tester of the core, a model.

**Symptom.** A target's database was down when the cutover committed. The operator stopped that site and promoted the old primary. The site later
started without its links, opened at the old epoch and acknowledged writes.

**Cause.** Its nodes applied their cached topology, and an opening also confirms the start of the server.

**Fix.** A process that has not followed the attempt itself opens a target only after a coordinator quorum has confirmed the epoch. Leaving the start
unconfirmed instead would have made a failover during a cutover wait for every replica, because no log store has followed the new epoch yet.

**Cost.** If every node of the target restarts between step ready and the opening, that shard opens only with a quorum.

**Test.** `TestRestartedTargetOpensOnlyIfAQuorumConfirmsItsEpoch`.
