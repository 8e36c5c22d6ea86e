# An index build and the replica's slot

## Problem

A replica replayed `CREATE INDEX` in one transaction, which holds its slot's `restart_lsn` for the whole build. If the build
writes more than `max_slot_wal_keep_size` and a checkpoint ends meanwhile, PostgreSQL invalidates the slot. The digest index
survives that ([resync-evidence.md](resync-evidence.md)), but every table's keys are read again.

## Options

| Option | Assessment |
|---|---|
| Stop apply when the primary's index exceeds the limit | Keeps the slot, but stops a read region until an operator acts, which is worse than the lost slot. |
| Drop the slot before the build and create it afterwards | A direct write meanwhile would be missed, unless every table were locked for the whole build. |
| Raise the limit for the build | Needs `ALTER SYSTEM`, and removes the operator's protection of the disk. |
| Build with `CONCURRENTLY`, and advance the slot meanwhile (chosen) | The only one that removes the cause: the long phase has no transaction ID. It reads the table twice. |

## The build

A concurrent build cannot commit with the position. So it precedes the replay under a temporary name, and the replay only
renames the index. The name is the whole record of the intent: an applier that starts drops every such index. For a partitioned
table each partition's index is built, and the replayed statement attaches them.

The statement cannot run inside the `SECURITY DEFINER` function that contains an author's code, so the primary sends
`pg_get_indexdef` instead of the author's text. PostgreSQL evaluates the expressions as the table's owner. Two cases remain
with the replay:

- A constant of a domain, composite or range type, whose input could run a constraint as lagproof's role.
- A function in SQL or a procedural language without its own `search_path`. The first version assumed that such a build
  would merely fail. A body can also resolve to another function, such as `text`'s operator for `citext`'s, and the index would be wrong.

The first version also dropped a failed build only after the replay, which would have attached the invalid index of a partition.

It also named a build after its statement. A transaction that created a partition's index and then the parent's therefore built
the first twice, and the replay failed with 42P07. The name now derives from the transaction and the index, and the replay drops a
build whose index an earlier statement has created by itself.

## The slot

The reader confirms only commits, and `restart_lsn` moves only to a record of the running transactions. The hasher therefore
polls the slot, at the interval in which 4 GiB/s would fill the limit (20 ms to 5 s). From an eighth of the limit it logs a
restart point, emits a barrier, flushes the index and confirms at once instead of at the next second.

This is a race that a very small limit can still lose. Without [temporary slots](../../docs/change-log.md#capture) the
restart points are the server's own, at each checkpoint and every 15 s.

## Result

Two builds on 300,000 rows with a limit of 96 MB, alternating, at a load average of 200 on 32 cores: the slot was lost in five of five
runs before, and in none of five after. One earlier run of the old code on a quieter machine kept it.

## What still holds the slot

A rewrite, `ADD PRIMARY KEY` or `ADD UNIQUE` without `USING INDEX`, and a `CREATE INDEX` that follows other changes in its
transaction. They cost the pass over the keys if they exceed the limit.
