# Widening a key after a gap stops the resync

- **Found by** the tester of the repair fixes, a model.
- **Symptom.** A gap deleted a row while the replicas' nodes were down. The new generation got a backlog and then `ALTER id TYPE bigint`. The deleted
  row became a `missing` mismatch of the primary, and the resync waited for an operator.
- **Cause,** by the code. An attempt at [another bug](keyless-update-after-pg-upgrade-stops-resync.md) made a replica resume before the statement. The former
  key type comes from the replica, which had not applied the statement when its rows were classified, so the `int` key in the WAL was decoded as `bigint`.
- **Fix.** That attempt is undone: a replica replays the primary's statements and resumes at a barrier after them.
- **What remains,** by the code. The same can happen if the statement follows that barrier and the replica lags behind it.
- **Test.** The tester's script passes again. The suite has no test of its own for it, because it depends on a race with the backlog.
