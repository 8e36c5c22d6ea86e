# The feed and the scrub beside each other in the digest index

## Problem

In the [one-log test](../measurements/one-log-after-the-first-redesigns.md) the hasher was 97% busy at 7,500 changes/s, and the source's
first scrub took twice as long as the load. Three things added up:

- Merges and the feed read the disk while they held the index's one mutex.
- The feed took that mutex for each transaction. Go's mutex is fair under contention, so the feed made one transaction for each round of merges.
- A first pass looked up every row, although it finds almost none. Above 33 million keys the oldest run has no filter, so a random key cost one disk read.

## Design

| Part | Decision |
|---|---|
| `Apply` | Only queues, under a mutex of its own. The stored cursor is that of the last resolved batch, so a flush waits for no batch. |
| Batches | A second goroutine resolves them, every 50 ms or 12 MiB, while the feed goes on. |
| Hashing | On all processors, without a mutex. It is divided by position, not by key, because it needs no state. |
| Lookups | Claim cache entries under the mutex, read without it, and fill the entries that nobody loaded meanwhile. They are divided by key. An eviction in between repeats the lookup. |
| Reads | One goroutine tries each page with `RWF_NOWAIT`, starts read-ahead for those that fail, and collects them later, with up to 512 in flight. |
| Writes | Serial, at about 0.45 µs a row. Merges queue on a second mutex, so the feed waits for one of them. It may also add 32 MiB to a full write set. |
| A first pass | Above 500,000 rows it writes merge operands without a lookup. The decisions that the lookups would have led to are made when a key is next read, or in one sequential scan at the end. |

## Numbers

Four processors of a busy Xeon, a virtual disk, random keys, two alternating runs. `-bench 'Uncached|BesideFeed'` drops the page cache of the
runs for each batch, or each second.

| Benchmark | Before | After |
|---|---|---|
| Uncached updates/s, batches of 400 | 23,000 and 25,000, at 35 to 38 µs | 75,000 and 79,000, at 13 µs |
| The same, batches of 10,000 | 35,000 and 37,000, at 31 to 33 µs | 127,000 and 130,000, at 17 µs |
| First pass of 12 million 230-byte rows beside 30,000 updates/s, rows/s | 436,000 and 466,000 | 765,000 and 774,000 |
| The feed's largest lag meanwhile | 18 and 20 s | 0.24 and 0.34 s |
| First pass of 19 KB rows, GB/s | 3.7 and 4.1 | 3.3 and 3.9 |
| Cached updates/s | 635,000 and 712,000, at 1.9 to 2.1 µs | 847,000 and 883,000, at 2.4 µs |

With the second goroutine, which came later, cached updates reached 993,000 and 1,001,000 a second. Until then the decoder stopped during each batch.
A cached update costs a fifth more processor time, probably because a row has left the processor's cache by the time it is hashed.

What the blind writes gain by themselves, in the same first pass. The table is too small to lose its filters, so the last row reduces their limit 64 times,
which makes it behave like one of 770 million rows:

| Filters | With lookups | Blind |
|---|---|---|
| 16 MiB, two runs | 596,000 and 681,000 rows/s; 3.5 GB read | 715,000 and 743,000; 2.9 and 3.4 GB |
| 256 KiB, one run | 363,000 rows/s at 8.8 µs; 11.8 GB read | 673,000 at 3.9 µs; 4.1 GB |

So most of the gain at the size of the one-log test is from the locking, and the blind writes keep it at larger sizes. The final scan must write again
each row that the feed had written before the pass read it, which is a large share after a pass of many hours.

## Options not built

| Option | Why not |
|---|---|
| Partitions with their own mutexes, counters, histories and write logs | They would remove the serial 0.45 µs, which allows 2 million rows/s against a goal of 360,000. A checkpoint, a flush and a key change would all span partitions. |
| A filter of the keys that the feed wrote during the pass | Nine hours at 120,000/s fill any filter that fits in memory. |
| Blind writes where the newest wins, and a recount | It would miss duplicate keys, and a stored row that differs from what the WAL wrote would lose its mark of damage. |
| Sorting lookups over several checkpoints while far behind | With 2.1 billion rows, even two minutes of changes share only 28% of their reads ([digest index](digest-index.md)). A smaller index shares them through the page cache. A batch is one checkpoint or 48 MiB. |

## Memory at 2.1 billion rows

By arithmetic, for narrow rows in about twelve runs. None of it depends on the backlog.

| Part | MiB |
|---|---|
| Filters, which only runs below 33 million keys keep in memory | 64, and 48 for three merges |
| Index pages of those runs | 64 |
| Root pages, whose size the growing page size bounds | 50 |
| The row cache: what those leave of 200, and one write set, both live and evicted | 340 |
| The frozen write set, the queue and the batch | 180 |
| A scrub's chunks and write log | 230 |

That is about 1 GiB, and the collector allows half as much again. The benchmark's first pass stayed at 665 MiB with the node's settings. The page filters
of the large runs take up to 1.3 GB of the page cache; without it, a lookup reads one more page for each large run.
