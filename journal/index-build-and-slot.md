# An index build and the replica's slot

## Problem

A replica replays `CREATE INDEX` in one transaction, which holds its slot's `restart_lsn` for the whole build. If the build
writes more than `max_slot_wal_keep_size` and a checkpoint ends meanwhile, PostgreSQL invalidates the slot. With a limit of
96 MB, two builds on 300,000 rows lost the slot in three of three runs. The digest index was kept each time
([resync-evidence.md](resync-evidence.md)).

## Options, none of them built

| Option | Assessment |
|---|---|
| Build with `CONCURRENTLY` | The long phase needs no transaction ID, so the slot could advance. It cannot commit with the position, so a crash needs a record of the intent and the removal of an invalid index. The reader confirms only commits, so it also needs markers and restart points during the build, faster than the build writes the limit. |
| Stop apply when the primary's index exceeds the limit | Keeps the slot, but stops a read region until an operator acts, and predicts the WAL of a statement. |
| Drop the slot before the build and create it afterwards | The same gap: a direct write to the replica meanwhile would be missed without the gap pass. |
| Raise the limit for the build | Needs `ALTER SYSTEM`, and removes the operator's protection of the disk. |

Only the first removes the cause.
