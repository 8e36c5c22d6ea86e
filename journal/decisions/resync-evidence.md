# What a resync may accept

## Problem

After a lost slot the primary deleted its digest index and built it again from storage, and every replica took
whatever differed. One zeroed page on the standby, then a failover, deleted 136 rows from three intact regions, and
`mismatches` printed "No mismatches". The rebuild also read all 25,351 blocks of a table of 19 KB rows in which nothing
had changed.

Two smaller faults had the same root, that equality was taken for correctness. A damaged primary with a lost slot had no
permitted donor. An update of a damaged row overwrote the intact copies, and the mismatch was listed as repaired.

## Evidence of a write

A present row is easy: its `xmin` lies in the gap or it does not. Freezing keeps the raw `xmin`, and a subtransaction's ID
exceeds its parent's, so one lower bound suffices. `pg_current_snapshot` lists no subtransactions, which rules out an exact
visibility test.

The first design took that bound from a snapshot that the feed had passed (the horizon). On paper it already failed the
standby case: an idle index is flushed every 10 s, so rows inserted 10 s before the failover counted as written in the gap,
and a changed byte in them would have been accepted. The bound is now the oldest writer of that table in the gap's WAL; the
horizon is the fallback. A table without writes then has no recent row at all.

## Evidence of a delete

| Option | Result |
|---|---|
| `pg_walinspect` | Needs a superuser and an extension in the application's database. It shows a deleted tuple's location, and the index does not know locations. |
| Line pointers through `pageinspect` | The same privileges. Pruning removes the evidence, and a later insert initializes a zeroed page. |
| `n_tup_del` | Counts aborted deletes, and a failover resets it. |
| A trigger that records deleted keys | Puts lagproof in the path of every delete, for an event that is rare. |
| The B-tree as a witness | A zeroed page and an unvacuumed delete leave the same entries. |
| Physical WAL over the replication protocol | Chosen. It needs only `REPLICATION`, and works on the `replication=database` connection that capture already uses. The record layouts that matter are the same in 15 and 18, except the size of one array element in a commit record. |

With `wal_level = logical` a delete record holds the old key, but in stored form, and no SQL function turns that into
text. Decoding ten common types covers most keys. For the other types and for tables without a key, the row count
decides: the index's count, plus the committed inserts, minus the committed deletes, must equal what the pass found.
Counting alone was considered and rejected. With one zeroed page and one real delete in the same table it cannot say which
absent row is which, so `repair --from` would bring the deleted row back.

## A primary without its index

A failover that loses the host usually loses the node's disk too, so the kept index does not cover the main case. The
replica is then the witness. It stores the commit time of its last transaction, the primary's agent finds that commit in
its WAL, and repair checks each difference against what follows. The WAL is read when the resync begins, because the index
build can outlast it. Seeding the primary's index from a replica's would have been one mechanism instead of two, but it sends
about 30 bytes a row over the wide-area link, 63 GB at the design point, and needs the replica to hold still meanwhile.

Without decodable keys this check first had only a bound: absent rows at most the logged removals. A table that is used as a queue
defeats it, since 500 rows inserted and deleted in the gap excused a zeroed page, and in a table without a key a changed byte too.

| Option | Result |
|---|---|
| Require that the differences add up to the gap's net inserts | The replica applies later changes to its stale rows, so the sum drifts under load. Not built. |
| Accept no absent row | Every failover would need an operator if a table has no key. Not built. |
| Count the replica's rows before it skips the gap (chosen) | The primary's count in one snapshot, less the net inserts of the commits that the snapshot sees, must equal it. Costs one scan of those tables on each side. |

A changed byte keeps the count, so each row that only the primary has must also have a recent `xmin`. If one has not, every absent
row of the table is a mismatch as well, or the replica would delete the intact version.

## Restoring rows after a wrong count

A wrong count lists deleted and lost rows together, and `repair --from REPLICA` restored both.

| Option | Result |
|---|---|
| Refuse whenever the WAL has a delete in the table | A table that is used as a queue could never be restored. |
| Store a new origin for such rows | Changes the formats of the digest index and the ledger. Not built. |
| Count again at the repair (chosen) | The donor's rows at its start, less the primary's without the WAL's net inserts, are the lost rows. If they equal the absent rows, none was deleted. |

The count needs the WAL back to the donor's last commit. Without it the repair is refused too, because an empty WAL would
make every deleted row look lost. `--restore-deleted` overrides the refusal. A table whose keys the WAL names was at first
not checked, because its deletes are explained one by one. That holds only while the WAL exists, so it now has the same refusal.

## The WAL can be gone

The local cluster's failover rebuilds the old primary with `pg_basebackup`, whose checkpoint removes the gap's segment at once
if `wal_keep_size` is 0. Its standbys now keep 64 MB. A physical slot on each standby would not depend on that setting, but
it would need a connection to servers that the DSN may not list, and cleanup. Without the WAL, a delete is a mismatch
until it is accepted. That is always so when `max_slot_wal_keep_size` caused the loss.

## Keeping the intact version

The log carries whole new rows and the applier has no old row to compare, so a replica cannot notice that an update replaces
its intact value. Asking the replicas by RPC to save their rows fails for one that is cut off: it applies the update as soon
as it returns. A marker in the log is ordered before the update for every replica. The scrub's finding emits it directly,
and the verifier emits it again before it lists the mismatch.

The first ledger rule called a mismatch repaired if the copies ended with the replica's earlier digest. A repair followed by
an update within one checkpoint defeats that, so repair now records its decision in the ledger. A test with a partitioned replica then
showed two mismatches for one row: the lagging replica reported the same period again after it had ended. The ledger now remembers the
last ended mismatch of each row of the primary.

## Results

- TOAST blocks read on the primary after a lost slot, 10,000 unchanged rows of 19 KB: 0 of 25,351.
- The index simulation, with gaps added, passed 150 seeds of 3,000 steps; 4 seeds run in CI.
- A replica's index survives a lost slot through the same pass. [index-build-and-slot.md](index-build-and-slot.md)
  says which statements can still cost that slot.

## A rewrite during the resync

The third `slot` schedule of the chaos test ran `VACUUM FULL` just after a lost slot. The table was indexed again, so the WAL became
the evidence, but it was searched under the new file node. Three rows that the gap had written were reported as mismatches of the
primary, and the resync waited for an operator. The index now keeps the last four file nodes of a table. A rewrite together with a
lost index, or several rewrites within one gap, still end with the operator.

## A rewrite that hides damage

The independent check changed a byte on the standby, failed over, and ran `ALTER COLUMN TYPE` before capture resumed. Unlike `VACUUM FULL`, that
gives every row a new `xmin`, so the resync copied the damaged row to all replicas.

| Option | Assessment |
|---|---|
| Decode the keys of the gap's writes from the WAL | Exact, but it needs the table's layout before the rewrite, which nothing keeps. Not built. |
| Never accept the rewrite's `xmin` | Every row that the gap wrote in a busy table becomes a mismatch, and all regions refuse reads. The operator cannot tell one damaged row among them, and would accept them all. |
| Accept it only if the replaced file was written in the gap (chosen) | Exact for a table that the gap did not write. A written one behaves as if the application had updated each row. |

The commit record lists the dropped files, so the chain of files needs no digest index. A rewrite with a volatile expression, whose resent rows
fell into the gap, now needs the operator if its table was idle.

## A row that is too large

PostgreSQL raises the same errors for a row above 1 GiB as text and for a damaged length, so the scrub called a 540 MB `bytea`
damage. After such an error the reader now measures the rows of that read with `pg_column_size(ROW(column))`, which fetches and
decompresses any type. A readable row of 128 MiB or more explains the error. `octet_length` would trust the possibly damaged pointer.
Messages show a key of integers or UUIDs; another key may be personal data, so they show the `ctid` and `check` prints the key.

Migrating the value was rejected: `pgoutput` sends text unless the whole stream is binary, and every digest is defined on text.

## Two sizes

The primary's slot was dropped on PostgreSQL 15 under a table of unchanged 19 KB rows, with the data in memory. Bytes are the
primary's heap and TOAST block accesses in `pg_statio_user_tables`. The time runs from the drop to the next match. These are
single, concurrent runs on a busy machine, and the times do not separate the builds at these sizes.

| Rows | Table | `084bbd8` | With the kept index |
|---|---|---|---|
| 2,000 | 42 MB | 49 MB, 2.6 s | 0.21 MB, 2.6 s |
| 20,000 | 415 MB | 493 MB, 2.2 s | 2.1 MB, 2.2 s |

## Details omitted from the manual

### Resync

A resync accepts only what a write in the gap explains.

| The primary's row is | Evidence |
|---|---|
| New or changed | Its `xmin` belongs to a transaction of the gap. |
| Absent, with a key of `smallint`, `integer`, `bigint`, `uuid`, `text`, `varchar`, `char`, `date`, `timestamp` or `timestamptz` columns | The primary's WAL has a committed delete or change of that key. |
| Absent, with another key, none, or `REPLICA IDENTITY FULL` | The table has as many rows as the committed inserts and deletes in the WAL leave. |

Any other difference is a mismatch of the primary. The replicas keep their rows and stay in the resync, `verify` exits with
status 1, and cutover is refused until you choose. The version that loses goes to the quarantine.

```sh
lagproof mismatches --open
lagproof repair --from cloud-a   # restore the primary's rows from a replica
lagproof repair --from onprem    # accept the primary's rows; refused for rows that a scrub has proved damaged
```

A replica in a resync is a donor only if no other replica has followed the log without a gap.

lagproof reads the WAL over the replication protocol, so it needs no extension or superuser. **Set `wal_keep_size` on each
standby to about a minute of WAL**, or a checkpoint after the promotion can remove it first. If the WAL is gone, as when
`max_slot_wal_keep_size` cost the slot, or the server refuses physical replication, each row that was deleted in the gap is a
mismatch for you to accept.

The primary keeps its digest index through the gap if the server's history contains the index's last transaction. One pass
then reads the keys and `xmin` of each table, and the values of only those rows that the gap wrote; a table without a key is
read whole. A replica that loses its own slot keeps its index in the same way.

If the primary's index is lost too, it is built again, and each replica's rows are checked against the WAL since that
replica's last transaction, unless another replica confirms the primary's row. Without that WAL, inserts and updates need
acceptance as well. `log.on_diverged_primary: resync` turns this check off. For the count of rows, each replica scans
the tables whose keys the WAL does not name before it resumes.

`lagproof resync --site SITE` or `--table SCHEMA.TABLE` does the same on demand: it scrubs the selection, repairs it from
the primary and waits.
