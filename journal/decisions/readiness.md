# Readiness of a cutover

## Problem

The command line checked the preconditions once, and then asked the driver for an attempt. A large object, an unlogged table,
CREATE ROLE and REVOKE that committed during `prepare` were lost by a cutover that exited 0 with a signed match. Separately, a
cutover changed time zone, date style, isolation and collation without a word, and `--dry-run` said ready while a transaction in
another database made every attempt time out.

## Typed conditions

Services put `readiness.Condition` values in their statuses, and `status.Summarize` is the one evaluator. The driver runs it on the
nodes of the source and the target only. Running the whole `status.Collect` there was the first idea; from reading, a third region
behind a 2 s link would exceed its 3 s timeout from the driver and block every attempt, although the final match covers that region.

Acceptances are names in the topology, not names with values. Binding the values was considered: the rollback sees the same
difference reversed, and a materialized view's digest changes at each refresh, so an operator would have to accept again during
an emergency. The cost is that a later, other value of an accepted setting does not block. The report shows the value.

## Behind the fence

| Option | Result |
|---|---|
| Repeat the whole check in every pause | Not built. It reads and transfers the whole inventory, and takes several round trips. |
| Compare versions, and abort on a change | Fast, but a server that creates roles all day could never cut over, and the message cannot name the object. |
| Compare versions, and repeat the check only after a change | Chosen. A new role moves within the pause; a large object aborts with its usual blocker. |

The version is read before and after each check, so that a change during the check is not taken as checked. It is part of the
command `match`, so the state machine and its exhaustive test are unchanged.

A wrong guess: that DDL just before the close would pass through the repeated check. The primary's hasher needs a barrier marker to
read new table definitions, the closed fence refuses it, and the verdict is `pending`. The attempt aborts safely and the next one
succeeds. The message now names the changed part.

## Settings

lagproof's sessions pin most of the interesting settings, and PostgreSQL keeps no value that a startup parameter has masked. So one
extra connection has no pinned setting. Its `search_path` is the application's, which is why it runs one query without any operator or
unqualified function. A setting of lagproof's own role masks the server's too; it is reconstructed from `pg_db_role_setting` and
`pg_file_settings`, or reported as unknown.

A list of settings to compare would miss the next one, so the list is of categories and names to skip. With it, default servers of
versions 15 and 18 have no difference in either direction. Limits count only when the target has less.

## Materialized views

Blocking on every view was simplest, but would make most real schemas accept names that hide nothing. Each agent instead hashes the
rows of a view once after each REFRESH, which it detects by the `xmin` of the view's row in `pg_class`: even a concurrent refresh
updates that row. The read is not paced and holds a lock that delays a REFRESH, so it stops at 64 MiB.

## Stored transaction IDs

Comparing the two counters would accept a target that is ahead. Ordering would then hold, but `pg_xact_status` and snapshot
visibility of stored values would still describe other transactions, and the rollback would go backwards. So the column always needs
an acceptance.

## Details omitted from the manual

### Preconditions

`status`, `--dry-run` and the attempt itself evaluate one list of conditions. `status` shows results that are up to 10 s old;
the other two query the databases again. `--json` has each condition as text in `blockers`, and with its `kind`, `shard`, `site`,
`message`, `remedy` and `name` in `conditions`.

- The coordinator has a quorum, and every copy is reachable, recently matched, scrubbed and within `cutover.max_lag`.
- The target has log stores, all indexes, the primary's [schema and roles](../../docs/schema-support.md#the-comparison-before-a-cutover),
  and a synchronous standby unless its site declares another `durability`.
- No client has written to the primary without an epoch within `cutover.direct_write_window`.
- Every gateway can log in to the target, also for its clients. Only the attempt tries that, before it pauses writes.
- No write transaction, prepared transaction or transaction of a gateway on the primary is older than the maximum pause.
- No write transaction in any database of the source's or the target's server is older than 5 s and the maximum pause, because
  the creation of a slot waits for it.
- Whatever else an application can observe is equal, or has been accepted.

A blocker names the backend of a transaction; lagproof never terminates one. Without `pg_read_all_stats` it cannot see other
roles' open transactions, which then abort the attempt instead.

A gateway that is still unreachable at the end of the preparation does not block a cutover. The command names it, and the fence refuses its writes
until it learns the new epoch.

### Accepting a difference

Every setting is compared unless it is known to affect only speed, capacity, logging or administration. That includes those of
later PostgreSQL versions, those of extensions that any user can set, and custom parameters such as `app.region` if lagproof's role
can read `pg_file_settings`; the values of the last are never printed. A setting that only one version has counts if it was changed.
`max_prepared_transactions`, `max_locks_per_transaction`, `track_commit_timestamp` and the compiled limits count only if the target has less.
