# The index check repeats amcheck until a miss is improbable

## Problem

amcheck's `heapallindexed` adds each index entry to a Bloom filter and looks up each row in it. The filter is limited by
`maintenance_work_mem`, which the check left at 64 MB. By PostgreSQL's source, that misses 94% of absent entries at 1.5
billion rows, and a cutover counted the index as verified. The check also ran on the primary, with one snapshot for a whole
table.

## Options

| Option | Miss rate at 1.5 billion rows | Verdict |
|---|---|---|
| One run with the largest filter, 512 MiB | 25% | Not enough. |
| Five runs | 0.104% | Just above the goal of 0.1%, and four runs too many for a small index. |
| Hash sums of the heap against an index-only scan | None for keys | Not built. Selecting `ctid` disables the index-only scan, so wrong heap pointers go unseen, and the planner cannot be forced to one of two similar indexes. |
| Hash sums through a plain index scan | None | Not built. It reads one random heap page for each entry, of a table that is 50 times the memory. |
| Rebuild instead | None | Not built. It needs the space and the WAL of the index every few days, and finds nothing. It remains the fallback above about 8 billion entries. |
| Runs until the measured probability is below 0.1% (chosen) | 0.026%, in six runs | |

Each run has a new hash seed. At `debug1`, amcheck reports how full its filter was. That fraction, to the power of the number of hash
functions, is the probability that the run missed one entry. The fraction is measured because dead entries fill the filter too,
and no statistic counts them. The number of hash functions is computed as the server does.

| Rows of a `bigint` index | One run misses (calculated) | Runs |
|---|---|---|
| 1 million | 0.04% | 1 |
| 10 to 500 million | 0.1 to 2% | 2 |
| 1 billion | 14% | 4 |
| 1.5 billion | 25% | 6 |

## Measurement

`BenchmarkIndexCheckMissRate` scales both sides by 512: 2,929,687 rows and a filter of 1 MiB, with one wrong heap pointer. In
200 checks, 56 of 256 runs missed it (22%, against 25% predicted), and no check did. 200 checks cannot confirm 0.026% directly;
that figure assumes that runs are independent, with which the 22% over first and later runs agrees.

A run took 0.17 µs a row with that filter in the processor's cache. With six indexes, a check of the largest table therefore
takes at least 2.5 hours of one core, and reads its heap 36 times. Simultaneous runs could share those reads, at 512 MiB each. That
was not built, because a build is evidence too, so the first cutover waits for no check.

## The primary

No method checks an index in short snapshots, so the primary and its standby are checked only by `lagproof scrub`. The manual advises that
command shortly before a cutover, when 36 long snapshots would harm most. It therefore checks there only what it can read in a few
seconds, and `--large-indexes` includes the rest.

The price is that a rollback waits for the check of the old primary. An emergency cannot wait for hours, so the operator may accept
the outstanding checks by name, until that server restarts.

## What counts as damage

After a package upgrade without a restart, `plpgsql.so` failed to load, and the error was taken for damage. Its SQLSTATE follows
`errno`, so it is `XX000` or `58P01`, like a failed read of a relation. The error's source file tells them apart.

| Error | An index | Rows |
|---|---|---|
| `XX001`, `XX002`, or a file error of `md.c` or `slru.c` | Damaged | Damaged |
| An error of `dfmgr.c`, the library loader | Not checked | Not read |
| Another `XX000`, class 22 or `54000` | Not checked; its earlier evidence is void, so a replica rebuilds it | Damaged, if the same read of no page succeeds |
| Any other | Not checked | Not read |
