# Large objects, role changes and EXPLAIN ANALYZE pass the fence

Known limits, which the tester of the known issues, a model, reproduced. Not refused; each result is named.

**Symptom.** The old primary acknowledges a new large object, a direct role change and `EXPLAIN ANALYZE CREATE TABLE AS`. On the primary, a large object
and such a table reach no replica, and a role change outside a gateway's sight ignores the session's epoch.

**Cause.** PostgreSQL runs no code of the database's own for them. With event triggers that refuse every `ddl_command_start` and
`ddl_command_end`, all three still succeeded on versions 15 and 18. Nor does it record which session changed a role.

The tester of the core, a model, found that the same holds for all DDL if lagproof's role cannot create event triggers, and that the manual
did not say so. It and `check` now do. A new table or a rewritten row on such a copy prevents a match.

## Attempts

Both were tried by hand on versions 15 and 18, in a new session of a role that is no superuser.

| Statement | With `default_transaction_read_only` on the database |
|---|---|
| `lo_create` | Succeeds on 15; refused on 18 |
| `EXPLAIN ANALYZE CREATE TABLE AS` | Succeeds on both |
| `CREATE ROLE` | Refused, but succeeds after `BEGIN READ WRITE`, which drivers can send by themselves |
| `setval` | Refused |
| `CREATE TEMP TABLE` | Refused, although the manual permits it on a replica |

The default also misses the sessions that were open at the cutover, which are the likeliest to write to the old primary, and those of the server's other
databases, which share its roles. It would refuse writes to excluded tables and under `lagproof.bypass_fence`, and the connections that the gateways open
on a target before a cutover would inherit it. It does nothing on the primary. So it breaks documented behaviour and closes none of these gaps.

Revoking `EXECUTE` on `lo_create` from PUBLIC refused an ordinary role, but not a superuser, and needs one. `pg_dump` then writes that
`REVOKE` into every backup and into the initial copy, where no removal of lagproof would know to undo it. On the primary it would also refuse an
application that only holds a large object within a transaction. It was not adopted.

The primary's agent could replicate a table of `EXPLAIN ANALYZE` afterwards. Statements on that table and on its dependents may have reached the replicas by
then, and failed there. This was not built.

Only a server module, with `ProcessUtility_hook` and `object_access_hook`, can refuse all of these for every role.

### Further attempts on an old primary

These concern `large_object_on_old_primary_is_lost`, `large_object_on_primary_reaches_no_region`, `role_change_on_old_primary_is_lost` and
`role_change_with_old_epoch_replicates`. Each ran by hand on the old primary of a local cluster, on version 15.

| Attempt | Result |
|---|---|
| Revoke `lo_create`, `lo_creat` and `lo_from_bytea` there only | An ordinary role was refused, a superuser was not, and the preconditions of a rollback held. `GRANT` restored the rights, though not the null `proacl`. But `pg_dump` wrote the three `REVOKE` statements outside schema `lagproof`, so a backup that is restored without that schema would refuse large objects for ever. |
| The fence's trigger on `pg_largeobject_metadata` and `pg_authid`, with `allow_system_table_mods` | It was created and never fired: PostgreSQL writes its catalogs without the executor. |
| A session that holds both catalogs in `SHARE` mode | Both statements waited and were not refused, so they would succeed when that session ends. It also blocked a role change in another database of the server. |

None helps on the current primary. A role change there is valid for a session without an epoch, and the catalog row does not show the session's
settings, so nothing can tell the two apart afterwards. A large object could reach the replicas only by a second mechanism of replication and
verification, because logical decoding omits catalogs.

## What names the result

| Result | On the primary | On any other copy |
|---|---|---|
| A large object | Blocks every cutover | `large_object:on_replica` blocks a cutover to that copy, and `finish` |
| A table of `EXPLAIN ANALYZE` | No match; blocks every cutover | No match; blocks every cutover |
| A role change | Reaches every copy | `role:NAME:...` blocks a cutover to that copy; `finish` warns |
