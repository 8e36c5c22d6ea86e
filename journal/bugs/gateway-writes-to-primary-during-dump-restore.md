# A gateway wrote to a primary while its dump was being restored

Found by the tester of the operator's tools, a model.

**Symptom.** Between the rows and the triggers of a `pg_restore`, the gateway acknowledged an insert with an ID that it
had already given to another row. No replica received it.

**Cause.** A dump restores `lagproof.identity` and the open fence row before the application's rows, and the fence's
triggers after the indexes. The identity alone made the database count as the copy.

**Fix.** `lagproof.confirmed_oid` shows that a database comes from a dump. Such a database does not count as the copy,
for a gateway or a node, while `lagproof.marker` lacks its trigger or `pg_restore` is connected. The second condition
covers a parallel restore, which has no fixed order.

**Cost.** One more query for each connection of a node, and for each monitor connection of a gateway.

**Not solved.** [A direct client can still write](direct-write-during-dump-restore-is-lost.md). Later fixes cover
[a restore with `--clean`](gateway-writes-during-clean-restore.md) and [an older dump](gateway-writes-during-restore-of-older-dump.md).

**Test.** `TestCopyIsNotServedWhileItsDumpIsRestored`.
