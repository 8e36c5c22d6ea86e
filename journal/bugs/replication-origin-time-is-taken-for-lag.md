# A replication origin's timestamp was taken for lag

- **Found by** the reviewer of the code, a model.
- **Symptom.** During an import whose origin had timestamps one hour old, each read of a replica waited 0.8 s for the next
  checkpoint.
- **Cause.** pgoutput sends the origin's timestamp as the commit time, and the applier stored it in `lagproof.position`.
- **Fix.** If a transaction's time is more than 1 s before that of the checkpoint that precedes it, the applier stores 1 µs
  before the checkpoint's. The exact time would make a resync take the checkpoint for the replica's last commit. The next
  checkpoint replaces the reference, so a clock that is set back affects at most one second.
- **Rejected.** Correcting the time in the capture: it is part of the cursor that proves the slot's continuity. Remembering
  the newest time in the gateway: under load it rarely sees a checkpoint's row.
- **Cost.** A resync that starts at such a transaction cannot find its commit in the WAL, as before. That now also holds in
  the second after the primary's clock is set back.
- **Test.** `TestOldTimeOfAReplicationOriginIsNotTakenForLag` in `internal/apply`.
