# Repairing rows that keep changing

## Problem

A row read from the primary is out of date when it reaches the replica. Writing it anyway replaces one mismatch with
another, and breaks P2. A row with thousands of writes a second is never quiet long enough.

## Options

| Option | Assessment |
|---|---|
| Read in a snapshot and roll forward by xid, as the starting design says | Needs a second reader of the log or an observer inside the applier, for the whole write rate, and its own handling of key changes and unchanged TOAST values. The rows must be checked against the donor's index anyway. |
| Rewrite the rows on the primary, so that the log carries them | Writes to the primary for a replica's fault, and sends each row to every region. |
| Compare-and-swap on the replica's bad digest | Wrong for a missing row: the applier skips its updates, so it stays "unchanged" while the donor's version ages. |
| Prove the rows at a marker, and write them while the applier waits at it | Chosen. |

The check against the donor's index at the marker's position is the only argument for correctness, and it needs no xids. A
row that changed between the read and the marker fails it. Those rows are read again `FOR SHARE SKIP LOCKED` inside the
marker's transaction, and what still fails is read one row at a time with a wait. Waiting for several rows could make an
application's transaction the victim of a deadlock.

The cost is that the applier stops for each batch. Rows travel before the marker, so the stop covers only the proof and the
write. If the proof is late, the applier continues after one second; that timeout doubles, because a fixed one would fail
every batch for as long as the primary's hasher lags more than the replica.

## Pacing

Single runs of `make bench-repair` on a busy 32-core machine, with the data on tmpfs and 500 transactions/s.

| Batches | Table rows | Repaired rows/s | Maximum lag | Client p99 before, during, after |
|---|---|---|---|---|
| 4,000 rows, pause of 3 times the write | 2.5 million | 3,800 | 0.60 s | 9.8, 17.8, 6.8 ms |
| Sized for a write of 0.4 s, pause of half the write | 10 million | 10,000 | 0.85 s | 4.1, 9.2, 3.3 ms |

The long pause was meant to protect clients, and did not: p99 about doubled under both. That misses the goal of 10%. Three
further pairs of 12 s runs, without and with repair, gave 3.4 and 6.6, 6.9 and 7.5, and 28.1 and 26.7 ms, while the
machine's load rose from 13 to 147. So noise hides the cause. The untested guess is that a batch reads its pages in one burst
through the primary's 128 MB of shared buffers.

## The primary as the target

A replica skips an update of a row that it lacks, and identity columns cannot be updated, so the repair is a delete and an
insert. An application's UPDATE that waits on the deleted version would then find no row and report success. The table is
therefore locked for the write, and a row is dropped from the batch if its index entry changed since the donor's read.

## What tests found

- A flipped byte turned a text key into invalid UTF-8. Reading that key from the donor failed, as did deleting it by key.
  Invalid keys now count as absent, and the fallback deletes by ctid after a heap scan. On the primary that delete entered
  the log with the invalid key, and stopped all three appliers with SQLSTATE 22021. The applier now skips it.
- REINDEX must precede the repair, but a duplicated key makes REINDEX fail. The order is then: delete by ctid, insert with
  no eviction of conflicting rows, REINDEX.

## What review found

- With one replica there is no vote. `VACUUM FULL` or a lost index on a damaged primary turned the damage into an ordinary
  index entry, which was then copied over the good replica (reproduced). Without a confirming replica, repair now needs
  evidence in the difference itself: it arose between two compared checkpoints, or the primary's row came from the log.
- An unreadable page stops the applier, so no checkpoint is sealed and no repair starts. The replica's agent now restores
  the table's structure by itself.
- `zero_damaged_pages` zeroes only the buffer. Without access to the files, only a rewrite removes the page, and its lock is
  the reason for `repair.max_rewrite_size`.
- One audit entry per pass would be 192 a second with a faulty applier on 64 shards, which fills 2 GB of etcd within a day.
  Entries are merged for a minute in a durable outbox.

## A marker that a gap skips

The independent check failed a primary over 1 to 2 s into a resync. Each replica skipped the second gap, and with it the marker of a staged
batch, for which repair then waited its whole timeout of 60 s. A shorter timeout would fail the batches of a lagging replica. The applier
now cancels its breakpoints after every skip. One that is set later has its marker after the skip, because it is set before the marker is emitted.

## A table without a key on the primary

`--from REPLICA` refused such a table: the primary's insert of a lost row would reach the replicas, which still have it. Repairing the
replicas afterwards would show duplicates meanwhile, and after a crash would leave three copies that agree on the wrong count. The
repairing transaction now starts with a marker, and the appliers skip its rows. A copy that is still loading applies them, because it read the damaged rows.

## What a large repair costs

We guessed that the ledger's hash order put each row of a batch on another page of the primary, and built a window that sorted up to a
million keys first (commit 1cea3cd). The guess was mostly wrong, because the hash keeps runs of 100 integer keys together. For 300,000 of 3 million rows,
the window cut the primary's page reads from 101,000 to 64,000, and the replica's WAL from 1,355 to 1,128 MB. But it read the ledger twice and in random order, so we removed it.

That experiment showed the real cost. For 150,000 rows the primary's server used 1.2-2 CPU-seconds, the replica's 5-7, and **the primary's agent 15-18**:

| Work of the agent | Share |
|---|---|
| Closing mismatches in the ledger | 30% |
| Compacting the ledger | 25% |
| Listing the diverged rows | 12% |
| Reading, proving and sending the rows | 8% |

A ledger memtable of 16 MiB instead of 4 cut compaction to 9%, and the agent's time from 14.7 to 9.8 s (one run each). Batches are also no longer cut at the
ledger's page boundaries, the time that prepares a batch counts towards the pause, and large repairs are [paced](pacing.md).

## A match after damage that stopped the applier

When an unreadable page stopped the applier, we rebuilt the indexes and rewrote the table, and assumed that the lost rows would be
found as usual. The rewrite does cause a scrub, but the applier continues after the REINDEX. One test run had a `match` between
the two, with 157 of 1,000 rows gone. Without a rewrite, that would have lasted until the next continuous scrub. The table is now
scrubbed first. The applier waits for one more read of the table, which the REINDEX reads anyway.

None of this fixed the client's p99. On separate cores it was 3.9, 8.8 and 5.8 ms before, during and after the repair of 300,000 rows, still at 10,000 rows/s (one run).
So the agent's CPU time is not the cause, or not the only one.

## Client latency, measured in pairs

The "after" figure above is half as high again as "before", so runs in sequence mostly measure drift. `BenchmarkClientLatency` suspends and resumes
one repair every 4.5 s instead. Two builds alternated on an idle machine, with 2 million rows, while the primary's wait events were sampled every 3 ms.

| Reads of the primary | p99 while repairing / suspended, three runs | Wall time of a run |
|---|---|---|
| Statements that grow fourfold, up to the whole batch | 118/37 (a cold machine), 9.8/6.5, 8.8/4.1 ms | 107, 79, 76 s |
| At most 128 keys a statement, 1 ms apart (chosen) | 5.6/4.6, 8.1/5.2, 5.6/5.5 ms | 92, 84, 72 s |

The medians differed by 4% or less under both. The slow statements were commits, in `SyncRep`, `WALWrite` and `WALSync`; none waited for a data
file, so the guess about shared buffers was wrong. Our explanation, not confirmed by a scheduler trace, is that one backend that runs for tens of
milliseconds delays the wake-up of a walsender or WAL receiver on its processor. The goal of 10% is now met in one run of three.
So the agent's CPU time is not the cause, or not the only one. Not examined: whether 500 transactions/s count as busy for the pacing, and the cache and disk of the primary.

With the source's agent on the four processors of its database (`-shared-source`), two runs on a busy machine gave 9.3/7.2 and
8.5/8.3 ms. The rise from 5 to 19 ms that the scale test saw on one machine did not reproduce. During the second run the
agent went from 0.1 to between 0.5 and 0.9 processors, about half of it in the ledger, and the database's own work for the repair
took about 0.1. The application's backends waited 0.09 to 0.25 ms for a processor at each wake-up in both states. Unrelated
processes shared those processors and the data was in memory, so this neither confirms nor excludes a cause.

## Faults that an audit with odd tables found

- **Equal keys with different text.** The index compares keys as text, and the database by their operator. With `1` on the primary and `1.0` on the
  replicas, the ledger has two keys, and deleting `1` also deletes `1.0`. In one batch the deletions precede the inserts, so nothing showed. Across two batches,
  `repair --from` lost 686 of 1,500 rows on every copy, and the copies then matched. Deleting only by text would not help, because the replicas apply the
  logged deletion by the operator. An item now carries whichever row the donor has under an equal key, proven under that key.
- **A concurrent write of an equal key.** The check for writes between the fetch and the lock looked up the item's key and the donor's. An insert of `1.00`
  changed neither entry of `1.0` and was overwritten, and a deletion of `2.00` was undone by the item `2.0`; a test that commits while the repair waits for its lock
  shows both. Reading the primary's own equal keys would need a read before the fetch and another under the lock, on storage that may be damaged. Instead, if the
  key's type allows such text and the table's root changed, the batch is fetched again under the lock. That also halved the lookups for every other table.
  The applier asks the same question during the initial copy and had a shorter list of types, without `text`. Both lists were too cautious at worst, except that both
  trusted a listed type under an operator class with its own equality. `catalog.Table.HasCanonicalKey` now serves both and covers that case. With 2,000 tables on a busy host,
  `LoadTables` takes 159-242 ms with it and 150-181 ms without (eight calls each).
- **A row that violates a `NOT VALID` check.** The replica quarantined it as `rejected`, the repair counted it as written, and it repeated until its timeout.
  Dropping and restoring the constraint within the batch worked, but blocked readers and could not serve a partition. The applier's
  suspension of unstable checks now covers `NOT VALID` ones, and any other rejection is an error.
- **A table without a key.** An invalid value could not be cast back for the deletion, and an unreadable page failed the scan for its rows. Without an
  index, no REINDEX noticed the page either. Such rows are now deleted by their text, and the table is scanned and rewritten before the first batch.
- **Thousands of unique conflicts in a batch.** Each built and sent two groups of 256 statements. Restarting at a group size of 1 cut a batch of about 2,000
  conflicts from 16 to 9 s (one run each, at a load average near 200). A [set-based eviction](adoption.md#a-seed-with-many-stale-rows) later replaced that path.

## Details omitted from the manual

### How a mismatch ends

| State | `resolution` in JSON | Meaning |
|---|---|---|
| `repaired` | `repaired` | The outlier has the right row again. |
| `accepted` | `accepted` | An operator kept the primary's row. |
| `site removed` | `site_removed` | The outlier left the migration with its wrong row. |
| `open, overwritten` | `overwritten` | The primary was the outlier, and no copy has the replicas' version any more. This blocks cutover. |

A mismatch is overwritten when the application writes the primary's wrong row, which replaces the row on every replica, or when
the last replica with the other version is removed. As soon as the primary is found to be the outlier, each replica therefore
copies its version to the quarantine, with the reason `preserved`. The request travels in the log, so a replica that is behind
saves the row before it applies any later write. If a key was preserved several times, the oldest entry is the intact one.

lagproof cannot tell which columns the application meant to change. Compare the rows, correct the primary with SQL, and close the mismatches:

```sh
lagproof quarantine export --site cloud-a --table public.invoice
lagproof repair --accept-overwritten --table public.invoice
```

### Effect on the databases

| Step | Locks |
|---|---|
| Read on the primary | None for a large batch. Up to 256 rows, such as those that changed during their batch, are read `FOR SHARE` until one marker commits. |
| Write on a replica | The applier waits for one batch, which is sized to take 0.4 s: 2,000 to 20,000 rows, and at most about 8 MiB. Readers are not blocked. |
| Write on the primary | `EXCLUSIVE` on the table for one batch, which blocks its writers. The rows are deleted and inserted without triggers, and reach the replicas through the log. |
| After storage damage | `REINDEX TABLE CONCURRENTLY` first, because stale index entries can point to other rows. The index of an exclusion constraint is rebuilt under a lock. |
| After an unreadable page | `VACUUM FULL` with `zero_damaged_pages`, which needs a superuser and blocks all access to the table. |
| After a repair that leaves a standby with other rows | `VACUUM FULL`, which blocks all access to the table. |
| When damage stops the applier | A scrub of that table, so that the lost rows are a mismatch before the applier continues; then the two steps above, also with `repair.mode: manual`. |

A table above `repair.max_rewrite_size` is not rewritten. Its rows are repaired, but the page stays unreadable and blocks
cutover until you run this on that copy:

```sql
SET zero_damaged_pages = on;
VACUUM FULL public.invoice;
```

A row that the application writes between the donor's read and the primary's lock is read again under the lock, in batches of 256.
If equal keys can differ in text, as with `numeric` without a scale, `citext` or `float8`, any write to the table has that effect on the whole batch.

In a table without a key, each batch scans the table on both copies, on the primary under its lock. The replicas skip
that write of the primary, because its inserts would duplicate their rows.

### Pacing

After each batch, repair lets the applier run for at least half as long as it stopped it, and longer when replica lag or the primary's commit latency has risen.
It reads 128 keys a statement, and [yields to the application](../../docs/pacing.md). `pause` suspends it, and `throttle` changes its rate.

The `repair` keys are in [configuration.md](../../docs/configuration.md#tuning). `repair.max_concurrency` applies to repairs of more
than 256 rows outside a resync. The primary's agent of the first shard enforces it, and while that is down there is no cap.
