# The size of a batch during a backlog and under an old snapshot

## Problem

Every batch had at most 10,000 changes and ended at each second's checkpoint. Three things suffer from that:

- A hot row is written once for each batch, after the previous batch has committed.
- An old snapshot keeps all those versions, and each later write visits them, at about 0.25 µs each. A replica with a long reader lagged by 16 s after 100 s.
- `lagproof.position` is such a row, and stayed large after the reader had gone.

## What was built

Measurements are single runs on four cores of a busy machine, unless they say otherwise.

| Change | Gain by itself |
|---|---|
| A batch takes a 64th of the changes since the backlog began, up to 12 times its size | Not measured alone. The fraction keeps the last batches from prolonging a short backlog, which is why a fixed 40,000 had lost. |
| A slow applier passes periodic checkpoints, except one in 8 s | Not measured alone. The primary marks them, so that all replicas seal the same ones. |
| No batch that is not full starts while two wait for their predecessors | Not measured alone. |
| Batches shrink if halving them would shorten the serial path | See below. |
| 16 connections instead of 8 | On an idle machine with 32 cores, 14 applied 480,000 one-row updates/s and 8 applied 330,000. |
| Under an old snapshot, small batches commit up to 250 ms apart | Half the commits; see below. |
| `VACUUM FULL` of `lagproof.position` once the snapshot has ended | A read uses one page again. A plain `VACUUM` cannot truncate it, because the row stays on the last page. |
| The reader is ended after `apply.max_lock_wait` of overload | The only one that bounds the lag. |

Grown batches of 230-byte rows that counted as 384 MiB kept 700 MiB of the heap live, so growth now ends at 256 MiB: about 37,000 changes on each of 16 connections.
Batches that start before they are full take the count back, so growth does not begin while the feed is hardly faster than the commits.

## Growth can be wrong

With uniform keys among N rows, a batch of B changes shares about B²/N keys with its predecessor, and those are serial. So for N between about
10,000 and a million, growth lengthens the serial path of each change. Only when B exceeds N does merging win again. The first version grew regardless.

Each batch now counts the keys that it shares with its predecessor, and those that the adjacent halves share. That gives the cost at half the size without an experiment.
`BenchmarkDependentWrites`, with 8 connections and a sleep of 40 µs for each row, in thousands of changes/s:

| Rows, changes | Growth only | Shrinking | Shrinking unless merging is better (chosen) |
|---|---|---|---|
| 2,000 uniform, 0.5 million | 86 | 53 | 95 |
| 20,000 uniform, 0.5 million | 57 | 88 | 82 |
| 200,000 uniform, 0.5 million | 100 | 101 | |
| 200,000 uniform, 4 million | 110 | | 135 |
| Zipf among those three sizes, 0.5 million | 157 to 164 | 155 to 171 | |

## A long reader

5,000 updates/s for 90 s, with one snapshot on a replica throughout:

| Hot rows | Commits before | After | Heap pages read before | After | Lag before | After |
|---|---|---|---|---|---|---|
| 1,900 | 3,572 | 2,042 | 69 million | 67 million | 0.10 s | 0.21 s |
| 200 | 1,547 | 1,413 | 110 million | 105 million | 0.39 s | 0.48 s |

So the pause between commits gains little here: it saves versions of the position, and a slow applier makes larger batches by itself. We had expected more. These runs did not reach
the limit of a batch, beyond which the lag used to grow.

No batch size is enough for ever. With Zipf keys about a tenth of a batch's rows are hot. At 120,000 changes/s the batch would have to grow by 360 changes for each second
of the snapshot's age, and memory ends that after a few minutes (by arithmetic). So the applier ends the reader, as a standby does. It needs evidence, because a backlog has other
causes: eight batches are running, their dependent writes take half of the time between two commits, and those read at least ten heap pages for each row.

Updating hot rows by `ctid` would skip the versions, but not in the uniqueness check of each update that leaves its page. It was not built.

lagproof's own snapshots, such as that of an index build, are never ended.

## The serial path that remains

A commit flushes its WAL and waits for the standby, about 8 ms for 10,000 rows on the idle machine. The three round trips before it are a few percent of that, so they were not merged.
