# Leaves that follow a table's size

## Problem

Every table had 4,096 leaves, which is 366,000 rows each at 1.5 billion rows. A differing leaf was split by scanning its rows, even with a base. So
15,000 scattered differences cost a scan of the whole table on both copies. A break of the link also cancelled every localization.

## Options

| Option | Verdict |
|---|---|
| 2^20 leaves that each flush reads and writes | Not built. A flush of 240,000 uniform changes would rewrite all 26 MB. |
| Finer sums only in memory | Not built. A restart would need a scan of the index, and a restart is when a comparison has no base. |
| Finer terms in the history too | Not built. It would add half to the history, for a rare reader. |
| Append each flush's terms to the subleaves of a large leaf, and correct them from the undo records | Chosen. |

A leaf is split by itself when it exceeds 4,096 rows, from a scan of those rows. So growth, a first build and an index of an earlier release need no
migration. A flush adds up a leaf's appended terms with a probability of their number over 256, which needs no counter, and then checks them against the leaf.
A view looks up the current version of each row that changed after its checkpoint. With a base, nothing is split at all: the undo records name the changed keys.

A localization repeats a failed call for up to five minutes, and the stream of checkpoints reconnects by itself. Each call names the replica's open
index, which replaces the rule that [a stream ends with its index](mismatch-localization.md#options).

## Measurements

`go test ./internal/verify/digestindex -run XXX -bench Localization -benchtime 1x -localization-rows N`, with both copies in one process on three
processors, the index in memory, and 240,000 changes after the checkpoint. Single runs; those without subleaves shared the processors with a test cluster.

| 100 million rows, 2,980 MiB | Without subleaves | With |
|---|---|---|
| 15,000 keys named, without a base | 22.6 s | 2.9 s |
| The same, with a base | 2.4 s | 0.5 s |
| 1 million keys reported as ranges | Not run | 0.2 s; the estimate was 848,000 |

A subleaf of a table of 2 billion rows has 1,900 rows instead of 95. By extrapolation, 15,000 keys without a base then cost a scan of 29 million entries on each
copy, or about 7 CPU-seconds at the 0.25 µs of the full scan. The time of a disk is not included.

**A wrong guess.** The first run with subleaves still took 22 s for 64 million rows. If 90% of the siblings differed, the descent took the table for dense and listed
whole leaves, but 15,000 keys already touch 97% of 4,096. It now skips a split only if an eighth of the rows differ.

**Cost.** `BenchmarkUpdate` with 20 million rows and random keys gave 6.3 and 7.6 CPU-µs a change before, and 7.7 and 8.3 after, on a busy machine. In a profile,
encoding the leaves took 3% and Pebble's compactions, which also cover the history, 6.5%. Smaller tables pay nothing.

With 200 million rows and an index of 5.9 GiB on disk, which the page cache could hold, one run on four shared processors named 15,000 keys in 2.6 s without a base and 0.5 s with one.
It reported 1 million as ranges in 0.2 s, with an estimate of 1,265,000.
