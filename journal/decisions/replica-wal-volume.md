# The WAL that a backlog writes on a replica

## Problem

In the full-size test at f5be46fd, a break of five minutes left 2.3 million changes on each shard. The median shard took 97 s to verify them, against 67 s for 63c854af
and a limit of 15 s. Each replica's own samples showed three things:

| Replicas | Apply ended after | Limit |
|---|---|---|
| The targets, with a synchronous standby on two processors | 48 to 227 s | The oldest batch waited for the standby 40 to 80% of the time. They sent it 5 to 11 GB of WAL, about 2 KB for each change. |
| The others, on four processors | 38 to 232 s | Those without steal time were 85 to 93% busy and wrote 11 GB. The hasher's feed waited for the digest index about 80% of the time, and its slot came near its 5 GB. |
| Those above 100 s | | Most had 13 to 54% steal time. One had a slow disk, and one a slow standby. |

The WAL is mostly page images. With a `max_wal_size` of 3 GB they start a checkpoint every 1.5 GB, after which each page needs another.

## A model on one machine

Six million of the same rows, the same key distribution, 690,000 changes and five partition statements, with `shared_buffers` and the WAL limits scaled alike. The page cache holds
everything, and the machine was busy, so the counts are exact and the times rough. Single runs:

| Applier | WAL, MB | Page images | Pages written | Checkpoints | Server's processor time, s |
|---|---|---|---|---|---|
| 63c854af | 1,410 | 153,000 | 142,000 | 2 | 17.1 |
| Before this change | 1,407 and 1,347 | 164,000 and 156,000 | 139,000 and 119,000 | 2 | 19.0 and 15.7 |
| LZ4 | 835 | 132,000 | 107,000 | 1 | 16.0 |
| Zstandard | 460 | 98,000 | 60,000 | 0 | 20.9 |

We had suspected the DDL and the larger batches of a regression. The model shows none in bytes or processor time, so the difference between the two full-size runs may be their hosts.

## Decision

LZ4 always, and Zstandard while commits take at least 50 ms and half of the time. That setting relieves the commits, so the applier settles on a mixture.
With a synchronous receiver behind a link of 80 MB/s, alternating:

| | Time to the verdict, s | WAL, MB | Server's processor time, s |
|---|---|---|---|
| Before | 18.2 and 23.2 | 1,324 and 1,733 | 17.2 and 20.3 |
| After | 10.1 and 10.3 | 651 and 660 | 21.5 and 20.6 |

[An earlier trial](pipelined-apply.md) rejected `wal_compression` together with sparse WAL files, on a table that fitted in memory and between two checkpoints.

Two changes came with it, and neither was timed:

- The applier waits while the hasher's slot is half used because its reader is behind. At the design point a break of ten minutes writes several times a slot's limit.
- An index check on a standby ends when the replay is 256 MB behind. The targets' scrub was waiting for a server throughout the drain, probably in such a check.

## What stands in the way

The limit counts one read and one write of each page. A batch has about 37,000 changes and a cold page about one change in the whole backlog, so only sorting the whole backlog could
approach it, and that is [one transaction on one backend](read-ahead.md). The digest index also costs one read for each update when the heap has displaced it from the page cache.
