# A failover loses a commit that was made asynchronous after its last write

Fixed except for two rare forms; found in the review of [the narrowed promises](../decisions/narrowed-promises.md) by a model. A direct client runs
`SET LOCAL synchronous_commit = local` between its last write and its commit, and a failover loses the row.

**Cause.** The fence raises the setting at each write, and none of its code runs later.

**Considered and measured.** Only a deferred trigger runs later. The fence has one, for sessions that it cannot terminate, and it could
raise the setting again. The fence cannot know which transaction will lower it, so every write transaction would need that trigger
while a standby is configured. Forced on, it made 20,000 one-row transactions take 1.92, 1.92 and 2.09 s instead of 0.80, 1.01 and
0.92 s on a busy machine. It would also bring that trigger's two known refusals (`cutover/commit_check_refuses_view_refresh` and
`cutover/commit_check_refuses_read_only_constraints`) to every installation with a standby. It was at first not adopted.

**Fix.** While a standby is configured, a direct client's first write queues that trigger, which raises the setting again. Gateway
sessions and lagproof's own are exempt. Neither refusal applies unless the session needs the trigger for a revocation: the fence first
tests for a security-restricted operation with `CLOSE`, which writes nothing, and a read-only transaction passes `SET CONSTRAINTS`.

**Cost.** Each such transaction inserts and deletes one unlogged row; the figures above estimate that.

**What remains.** PostgreSQL lets no code be queued for the commit in a read-only transaction, or inside a materialized view's query.
So the setting can still be lowered after `SET TRANSACTION READ ONLY` and `SET CONSTRAINTS ALL IMMEDIATE`, or if that query has the only write.

DDL was suspected too, because its event trigger queues no check. A script did not show that for `ALTER TABLE`: the write of its marker
passes the fence's trigger, and the commit waited. DDL without a marker is lost, as `restore/direct_asynchronous_publication_is_lost` shows
for the application's `CREATE PUBLICATION`. No fix was tried.

**Failed attempt.** A read-only transaction may declare a cursor `WITH HOLD`, whose query runs at the commit. In a prototype on PostgreSQL 15
the deferred trigger declared one that raises the setting, and the commit then waited. But `CLOSE ALL` before the commit restored the fault,
and `PREPARE TRANSACTION` failed because of the cursor. That keeps the loss and adds a refusal, so it was dropped.

**What changed.** A running log store [reports such a failover](direct-cancelled-commit-is-lost.md#what-changed-the-loss-is-reported).

**Tests.** `TestCommitWaitsForTheStandbyAfterTheSettingIsLowered`. `restore/commit_made_asynchronous_after_write_is_lost` in
`test/knownbugs` shows what remains, and is expected to fail. Its log stores are down.
