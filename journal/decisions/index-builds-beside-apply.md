# Index builds beside apply

## Problem

A replica replayed `CREATE INDEX` in the applier's own transaction, or concurrently just before it, and applied nothing meanwhile. It lagged by 0.8
times the primary's build, which is hours for 1.5 billion rows. Its read endpoint refuses queries after 10 s.

## Options

| Option | Assessment |
|---|---|
| Keep the statement's text and run it later, as the initial copy does | Not built. Each later statement that names the index, its table or a column needs a prediction; `deferred.sql` shows what that takes. |
| Create the index empty and invalid, and fill it with `REINDEX CONCURRENTLY` (chosen) | PostgreSQL itself renames, comments, attaches, rebuilds and drops the index as later DDL demands. |
| Set `indisvalid` for the duration of a statement that needs the index | Not built. The validation of a foreign key could read the empty index. |

No statement creates an index without building it. So `CREATE INDEX CONCURRENTLY` runs behind another session's `ROW EXCLUSIVE` lock, and is cancelled once
its catalog row is visible. The replay renames it and records it in its own transaction, so a crash leaves either a temporary name, which the
applier drops, or a recorded index.

## What later DDL does

| Statement | Handling |
|---|---|
| Any that needs the table's or the index's lock | Cancels the build, which starts again a second later. |
| One that fails on an invalid index | The replay rolls back, and the applier waits for the builds that it mentions. A `REINDEX` in its transaction would hold the slot. |
| `ATTACH PARTITION` of the table | Does not fail: it skips an invalid index and builds a second. It is recognized beforehand, and waits. |
| `REPLICA IDENTITY USING INDEX`, or the loss of the key | Does not fail either. The choice of an identity waits for the table's unique indexes. |
| `ALTER INDEX ... ATTACH PARTITION` | Leaves the parent invalid. Repeating it after the build validates the parent, but only since the minor releases of May 2026; older ones build a partition's index as before. |
| `CREATE TABLE ... LIKE` | Takes no conflicting lock, and copies the `_ccnew` index too. That copy is dropped. |

A unique index enforces nothing until it is built. The replica's rows are the primary's, so that matters only to a promotion, which waits.

## Result

A build on 4 million rows, with the lag as a share of its time on the primary: 0.8 before; 0.04 on an idle machine, and 0.08 (1.2 s) on four busy cores.

The build's snapshot keeps old versions of hot rows; see [batch-growth.md](batch-growth.md). The primary had the same snapshot for as long, and wrote
every version where the replica writes one for each batch.

## Mistakes

- At first `status` also called the index missing, and told the operator to correct the copy by hand.
- The first plan recorded only the index's OID. `REINDEX CONCURRENTLY` swaps the OIDs, and a rewrite makes its leftover valid, so the record also has the
  name under which the last build began.

## Not built

The applier still waits for an index that is created during the initial copy, for `VALIDATE CONSTRAINT`, and for `ADD CONSTRAINT ... USING INDEX`
directly after its build. `REINDEX` is not in the log.
