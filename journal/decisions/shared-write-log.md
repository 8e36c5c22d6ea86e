# One log of writes for all scans of a table

## Problem

A scrub chunk is read in a snapshot and merged later, so the digest index must know which keys the feed wrote meanwhile.
Each open scan kept its own map of them, inside the per-row code and under the index's mutex. A first scrub has up to 24
scans open. A map held 1.2 s of writes at 120,000/s, so with a marker latency of 1 s a busy table could never be
scrubbed. Each merge also visited every changed key, whatever the chunk's size.

## Numbers

`BenchmarkUpdateBesideScans`: uniform updates of 2 million rows, three processors of a busy machine, two alternating
runs. Processor time for each change, in all threads:

| Open scans | A map for each scan (63c854af) | One shared log |
|---|---|---|
| 0 | 1.76, 1.79 µs | 1.84, 1.68 µs |
| 1 | 2.67, 2.58 µs | 2.52, 2.34 µs |
| 24 | 35.9, 29.5 µs | 2.41, 2.29 µs |

With 24 scans the old feed reached 41,000 to 48,000 changes/s, which is below the target's write rate. An estimate from
reading the code had been 0.25 µs a scan; it was about 1.3.

## Options

- **One map for all scans.** Not possible as it was: the entry holds the row before the first write that *this*
  snapshot lacks, and that differs between scans.
- **Fewer scans.** It helps too, but leaves the size limit and the cost of a merge.
- **An append-only log with a chain for each key.** Chosen. A write adds one event if any open scan lacks its transaction.
  A merge looks up each of its rows, and walks a key's chain only on a hit. A key occurs once in a pass, so a hot row's
  chain is walked once.

The log does not merge the writes of a hot row, as the maps did. It holds 128 MiB, about 800,000 writes, and then ends
only the scans that need its oldest events. A scan of known keys moves to a filtered log of its own, and so survives a
large batch.

## Not done: partitions

I expected the mutex to be the next limit. The feed's goroutine needs 1.1 µs a change (0.56 hashing, 0.33 writing rows),
which is 840,000 changes/s with the index in memory, against a goal of 360,000. Partitions matter first for an index
that is not in memory, where the feed and the scrub's merges wait for each other's lookups. The
[one-log test](../measurements/one-log-after-the-first-redesigns.md) found exactly that, and
[index-concurrency](index-concurrency.md) solved it without them.
