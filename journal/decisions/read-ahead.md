# Reading pages ahead of the applier

## Problem

Eight backends wait for one page each. An update of an indexed column reads about three, so at 1 ms a read the applier cannot exceed
2,700 changes/s, however many reads the disk could serve at once.

## Options

| Option | Assessment |
|---|---|
| More writing connections | Each needs a batch of its own in memory, and adds a stage of dependent keys to every later batch. |
| `pg_prewarm` of block numbers | The leaf's number needs pageinspect and a superuser. |
| `ORDER BY c DESC LIMIT 1` to reach the leaf of a new entry | It fetches a heap page as well, unless that is all-visible. |
| An empty range, `c > v AND c <= v` (chosen) | PostgreSQL does not notice the contradiction, descends to the leaf and reads nothing else. A test counts the blocks of each relation. |
| Sorting minutes of the log on disk, so that a page is written once | Not built. A stretch must be one transaction, and so runs on one backend, at 80,000 to 100,000 rows/s. That is less than the source writes. A ten-minute break puts only two changes on each page of 1.5 billion rows. |

Heap pages of a one-column key are read by a bitmap scan, which requests all of a statement's at once. With `io_method = worker` PostgreSQL 18 would queue them for three
processes, so it uses an index scan there (reasoned, not measured).

No write waits for the read-ahead, and it ignores its errors, so it cannot change a result.

## When it runs

On cached pages the lookups only cost processor time. The statistics cannot tell the operating system's cache from the disk, and the duration of a
whole query also grows with the processors' load, which would switch the read-ahead on exactly when it hurts. So a sample of 64 lookups returns the server's clock after each.
Preemption delays one of them, and the disk many.

The first rule asked for two lookups above 60 µs. On a machine with 32 busy cores and all data in memory it opened 100 sessions, and the backends used 58 s instead of 35 s.
Cached lookups take 10 to 40 µs there, and a sample with two delays of 0.6 and 16 ms is not rare. Now two consecutive samples each need four lookups above 100 µs and a mean wait of 50 µs.
A disk of 0.1 ms is therefore read ahead only when half of the lookups miss.

The leaves of updated rows are read only while at least a quarter of the table's updates are not heap-only.

## Result

`BenchmarkUncachedRows`: 40,000 random updates of an indexed column among 6 million rows, after a restart and with the files evicted. PostgreSQL 15, four cores of a
busy machine, single runs. A preloaded library switched the kernel's own read-ahead off, which would have loaded so small a table, and added the delay.

| Thousand changes/s | Without | With | Plain SQL on 8 connections | 32 | 128 |
|---|---|---|---|---|---|
| 1 ms more for each read | 1.6 | 19.4 | 3.4 | 12.7 | 19.9 |
| The machine's disk | 7.8 | 23.0 | 24.3 | 36.4 | 28.7 |

The plain SQL of the runs without it had 19.8 and 24.1 at best. From about 20,000 changes/s the four cores are the limit, and the second lookup of each page then costs time.

That table has the first rule. The stricter one samples twice as many lookups before it reads anything, about 0.4 s of these runs of 2.5 s at 1 ms. Its three runs reached 0.78, 0.83 and 0.68
times the best SQL at 1 ms, and 0.74, 0.60 and 0.69 on the disk, so **the goal of 0.8 is not shown**. The next measurement needs more cores and a run long enough to hide that start.

The first runs had the kernel's read-ahead on and no delay, because the test servers get an empty environment. They showed 0.4 to 0.8 times the best SQL.

## The number of connections

It was always 128. In the [model of a full-size drain](replica-wal-volume.md) with an evicted page cache, those sessions took 8 of the replica's 30 s of processor time, and 2.4 s of
that were page faults, because each backend maps the shared buffers anew. The disk answered in about 150 µs. Two alternating pairs with 1.5 GB of shared buffers:

| Connections | Time to the verdict, s | Server's processor time, s |
|---|---|---|
| 128 | 7.8 and 7.3 | 26.6 and 24.0 |
| 24 | 6.9 and 7.2 | 22.4 and 22.3 |

With 460 MB of buffers one pair showed no difference. The count now follows the latency of the samples' misses. With that and 120,000 updates, two runs of `BenchmarkUncachedRows` on five
busy cores gave 0.84 and 1.01 times the plain SQL of 128 connections at 1 ms, and 0.61 and 0.96 times the best on the machine's disk. The plain SQL itself varied from 26,000 to 45,000
there, so **the goal of 0.8 is shown only at 1 ms**.

## A table that appears empty

In the set-up of generated seed 7005, about two dozen sessions each ran a lookup query for seconds, on data in memory, beside the first load of a table with a dozen indexes. An `ANALYZE` during such a
load records pages without rows. In a reproduction the planner then scanned a whole index that has the column in second place, at 0.5 to 6 ms a lookup, which a sample takes for the disk. Such a table is no longer
read ahead. The seed was not run again. Its drain itself was not affected.

## Limits

GIN, GiST and hash pages, the page that takes a row which leaves its own, and the rows of a table without a key are not read ahead. An entry with many
duplicates can belong to another leaf than the last of its value.
