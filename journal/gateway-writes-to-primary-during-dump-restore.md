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

**Not solved.** A direct client can still write. The restore's own `COPY` is a direct write, and everything that could
refuse one (triggers, policies, event triggers) is in section post-data. Connections that outlive a `pg_restore --clean`
are not checked again. A dump of fe3df62 or earlier has no such sequence, and is not recognized.

**Test.** `TestCopyIsNotServedWhileItsDumpIsRestored`.
