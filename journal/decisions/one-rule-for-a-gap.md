# One rule for a gap

## Problem

A resync could overwrite a replica's row only with proof that the gap had written it. Without proof it stopped, and no region served
reads until an operator chose a side. One long transaction that cost the slot was enough (`long_transaction_stops_all_regions.sh`: no match
after 90 s). Each attempt to stop less often added inference: former files of rewritten tables, row counts of the replica, negated
sequence values, subtransaction IDs, snapshots in the log. That was about 4,000 lines and 14 known issues with a script; see
[resync-evidence](resync-evidence.md).

## Decision

A difference has three answers. Only "provably not written" stops the resync. With "unknown" the replica follows the primary, keeps its
version, and blocks the cutover until one acceptance. The commit removed 3,683 lines and added 1,478, tests included. That script now matches 9.4 s after the commit.

| Question | Options | Choice |
|---|---|---|
| Where is the proof kept? | A further origin in each index entry, carried through the ledger and each repair batch; or one position for each table | By table. An absent row would need a tombstone, and a range copy has no entry for each key. It overstates the unproven rows of a table whose row count is wrong. |
| Who marks the rows? | Each writer passes a reason; or the replica asks the primary when its resync ends | The replica. That also covers rows that the applier or a unique index evicted, and repair needs no change. A side table with ranges of IDs avoids rewriting the quarantine. |
| Which classifier stays? | The digest index's, or repair's | The index's, which needs no second read. If the index is newer than the replica's resync, repair only compares `xmin` with the horizon. So a page that is lost together with the index is unproven, where it was a mismatch. |
| Missed DDL that fails on stale rows | Predict which statements can wait until the resync ends; or move the table that the error names | The latter. It needs no knowledge of the statement, and costs a reload of the whole table. |
| What does `restore` take? | A table, IDs, or lines of `export` | Lines. Most unproven rows are real deletes, so restoring a whole table would be the wrong default. |

The horizon now keeps the delivered transactions above the oldest open one. That proves more than the deleted probes of subtransactions
did, because a long transaction no longer makes every later row unknown.

The first `restore` failed on the case that it exists for: the indexes still had entries of the lost page. It now rebuilds them first.

## Cost follows the change

| Option for a gap with WAL | Assessment |
|---|---|
| Scan the keys of every table (before) | One read of the database for each failover |
| Make the touched pages the pending pages of a pass | One statement for each page, 1,024 ranges at most in the table's state, and the pass loses its progress. Not built. |
| **Store the `ctid` of each written version, and merge those rows like late writes of the feed** | Chosen. It needs no `xmin` test, leaves the current pass alone, and survives a restart batch by batch. |

An update after the gap that keeps a TOAST value would complete its digest from a stale entry. Such rows are read by key until the merge ends.
`BenchmarkScanGap` reads 630 MB/s, or 1.3 million one-row transactions a second, on one core of a busy machine.

The hasher also waited for every open transaction before it read the WAL, after the creation of the slot had already done so. With transactions
of 3 to 10 s that added up to 10 s. It now waits only for the commits of the gap to become visible.

After a failover the scrub then read every table, because the disk was another. Delaying that pass would only have moved it. A promotion keeps the
server's process, so the comparison of the standby is evidence about the same storage, and now replaces the pass and the index check.
The former leader was still compared at once when it rejoined, which read the table in about half of the runs; it now waits for one interval.

| `failover_under_load.sh`, 1 million rows, 500 transactions/s, busy machine, one run each | Next match | Longest pause of reads | Reads of the unwritten table |
|---|---|---|---|
| PostgreSQL 15, primary; replica | 1.4 s; 0.2 s | 3.1 s; 0.5 s | 0; 0 |
| 16 | 0.2 s; 1.0 s | 0.4 s; 0.8 s | 0; 0 |
| 17 | 0.2 s; 0.4 s | 0.6 s; 0.6 s | 0; 0 |

On version 15, with 300,000 and 3 million rows, the primary's failover gave a match after 1.6 and 1.2 s, and paused reads for 1.6 and 2.0 s. The peak rate was not run.

Rows that a gap appended to a table without a key are merged in the same way, unless the feed removes a row first. That gains less than we expected:
the repair of each replica still scans such a table. It also removed the only case in which a gap pass could prove an absent row lost. The independent
check had found that the scrub then blamed the intact standby, and did not rewrite it after the repair. The scrub now finds those rows itself.

## A wrong guess

With 5,000 updates/s and a write transaction of 6 s always open, a dropped slot paused reads for 6.5 to 28 s on a machine with a load average of 90 to 440.
We took the pacing of repair for the cause, and exempted the first 512 MiB of a resync. The stage accounting then showed 0.5 s of pacing against 28 s of
waiting for markers and checkpoints, so the exemption was dropped. The gap's rows still travel through localization and repair. Sending them as one
transaction of the log would let the replicas serve reads throughout, and is the next step if that pause matters.

## What stands in the way

The one-log test on separate hosts, at 7afa18f6, dropped the slot while a batch of a million rows and transactions of 3 to 10 s ran. The goal of
5 s without regional reads was missed by far. The primary's host was 78 to 87% busy throughout. One run, from the logs and the stage accounting:

| Seconds after the drop | Step | Bound by |
|---|---|---|
| 0 to 9 | The new slot; replicas still serve reads | The open transactions |
| 9 to 15 | The scan of the WAL, which was complete | Not measured |
| 15 to about 55 | The primary's index merges the gap's rows | Of 32 batches in flight, 23 waited for their marker and 5 to 7 for the index's lock. The feed waited for that lock 38 to 69% of its time. |
| 55 to 68 | Localization of 1,032,444 keys | Not measured |
| From 68 on | The range copy, which had not ended at 100 s | Pacing for its first 8 s, under a default `repair.rate` that has since been removed; then its batches in flight, while the primary read 300 MB/s from disk |

The steps run one after another, each over every row of the gap, and repair reads each row again for each replica. Tuning one of them cannot reach the goal, and we
changed none without a second run. The WAL already names the gap's rows. Reading them once and logging them as one transaction would replace the last three steps by
ordinary apply and hashing, with no withdrawal of the replicas' positions. It needs a snapshot that is exactly the start of the new slot, and a generation that continues the last.

That was built next; see [gap-fill](gap-fill.md).
