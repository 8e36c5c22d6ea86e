# A replica's failover lowered a position that clients had read

Found by the tester of the known bugs, a model.

**Symptom.** With the replica's standby down, its read endpoint returned a row at position 21. After a failover it
returned position 18 and no row.

**Cause.** Appliers committed with `synchronous_commit = local`.

**Fix.** They use `on`, so PostgreSQL shows a commit only after the standby has flushed it. Remembering the highest served
position in the gateway was rejected: it covers neither direct readers nor a restarted gateway.

**Cost.** Each commit of an applier or a repair waits one round trip to the standby, which was not measured. A replica
applies nothing while its synchronous standby is down. PostgreSQL still shows a waiting commit after a restart or a
cancellation, and the hasher can seal a checkpoint from it, so that one batch can still be undone.

**Test.** `TestAppliedRowIsInvisibleUntilTheSynchronousStandbyHasIt`. Three tests of the recovery from such a failover
now make the standby asynchronous first.
