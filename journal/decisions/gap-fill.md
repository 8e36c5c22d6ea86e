# Logging the rows of a gap

## Problem

On separate hosts, a lost slot stopped regional reads and matches for 34 s, and a failover on PostgreSQL 15 for 42 s. The goals are 5 and 10 s.
The gap's rows went through the primary's digest index, localization and repair, [one step after another](one-rule-for-a-gap.md#what-stands-in-the-way).

## Decision

The log store reads the gap's WAL, and logs its net effect as the first transaction of the next generation. Replicas and the hasher apply it like any other.

| Question | Options | Choice |
|---|---|---|
| Which generation? | Continue the old one; or link a new one to its predecessor | A new one. The transaction is no function of the WAL, and a store that died with the primary may hold other changes at those positions. |
| Which snapshot? | The one that the new slot exports; or a later one, completed by decoded changes | The exported one. It is exactly the slot's start. The server refuses it after very many aborts, which then costs a resync. |
| A crash while rows are read | A new state in the anchor; or reserve the positions first | Reserve them. The WAL gives the number of changes before any row is read, and an unfinished fill is an ordinary gap. |
| Insert or update? | Upserts, which the applier and the hasher would have to learn; or follow each `ctid` chain | The chains. They also give the exact number of rows, so a row that storage lost makes the fill fail instead of vanishing. |
| Exchanged unique values | Order the updates; or delete and insert | Delete and insert, but only rows with a non-HOT update in a table with a second unique index. |
| Its transaction ID | That of the first later transaction; or 0 | 0, which every snapshot includes. The hasher reopens its index to end older scans. An initial copy has older snapshots, so it still resynchronizes. |
| Where does the scan start? | Ever earlier, as the deleted gap recorder did; or the slot's `restart_lsn` | The latter, which the anchor now stores. |

The fill has every column of a written row, so it can carry damage of a TOAST value that an update did not change, which the log would not.
The resync stays for gaps without WAL, with DDL, or with removed rows of a type that only the server can print. The log store's recording of gaps for a late agent is deleted.

## Measurements

Four sites on four shared processors, 500,000 rows, about 7,000 changes/s, single runs. Reads are polled at a read endpoint, whose `max_staleness` is 10 s.

| Event | Next match | Longest pause of reads |
|---|---|---|
| Failover on 15, four runs; on 13; on 18 without synchronized slots | 0.2 to 0.8 s; 0.3 s; 0.3 s | 0.4 s, which is about the polling interval |
| Dropped slot, two runs | 1.1 and 2.3 s | 0.4 s |
| The same, with two transactions of 3 to 10 s always open, three runs | **11.0, 13.9 and 15.0 s**, of which the slot took 8.0 to 9.5 s | 0.6, 3.5 and 4.0 s |
| The same, with 200,000 inserts in the gap | 5.9 s | 0.7 s |
| With 1 million, at a load average of 155 | **34 s**, of which the fill took 4.3 s | **19 s** |

The match after a failover is counted from the return of the fault command, which follows the promotion by about a second. Some runs had 50,000 or 100,000 rows.
On separate hosts with 13 GB, two dropped slots matched after 2.5 and 7.2 s.

## What stands in the way

PostgreSQL creates a slot only after two rounds of open transactions. Fills from ordinary snapshots could bridge that wait, each as a generation of its own.
We did not build them: a failover has no open transaction, and an invalidated slot has no WAL, so only a dropped slot would gain.
A large fill is applied on one connection, like any large transaction that was not written before its commit.

## Wrong guesses

- **The last block of an update record is the old row's.** PostgreSQL 18.6 also registers the visibility map. The count of rows caught it in the random test.
- **A replica may enter the generation before the fill.** Its position was formally right, but a test expected acknowledged rows at any position of that generation. It now enters with the fill.
- **Connections are cheap.** The first version opened about 20. On a promoted standby that was 91% busy, one exceeded the timeout of 3 s, and the resync took 130 s.
  It now needs three, and the leader waits a minute for one, because its lease detects a dead server.
