# Hashing beside the initial copy

## Problem

In [the one-log run](../measurements/one-log-after-the-first-redesigns.md) the rows were loaded after 344 s, but the first cutover was permitted
after 686 s. The source read every row a second time for its digests, at a fifth of the paced rate. Each target read its rows back only after its last
one, and then read them once more without pacing.

## The source hashes the copy's reads

The donor claims each range from the scrub's first pass, and passes the COPY data to the digest index. The scrub leaves unclaimed pages to the copy
while that is active, and reads whatever the copy has passed without hashing it. Ranges can end within a page, so a pass now records tuple IDs.

| Question | Options | Choice |
|---|---|---|
| The digests are of text, and the copy is binary | Text COPY, which doubles `bytea` on the source and the target. A digest of the binary form, which rebuilds every index at the upgrade. Conversion in the agent. | Conversion. A test compares it with the server on 3,000 random rows and the extremes. Floating-point columns now use text COPY, because PostgreSQL's shortest digits exclude the interval's bounds and Go's do not. The targets hash the server's own text, so a wrong conversion is a mismatch and never a match. |
| A row that the reader misses is absent from both sides | A later pass over the keys, with a lookup for each: a second read of the heap and 1.5 billion lookups. A count of the same range in the same snapshot. | The count, with a selection that shares no code with the copy's. The index refuses a repeated key, so an equal count means the same keys. The pass's own record of ranges covers a range that the copy skips. |
| The standby could serve the read | Hash its rows too, or read the primary | The primary. A damaged row of the standby would reach the targets and the digests alike, and the verdict would be a false match. One read of the primary is the least that P4 allows. The standby serves ranges that need no digests, and a read now waits 3 s for it instead of 100 ms. |

## The targets read back beside the load

The hasher's slot must exist for that, and must not decode the loaded rows.

| Option | Verdict |
|---|---|
| Skip the loaders' transactions by origin | PostgreSQL 15 cannot, and each loader would need an origin and its privileges. |
| No slot, and a final pass by `xmin` | It reads every changed row again, with its TOAST. |
| Take the changes from the applier | They would not come from the copy's own WAL. |
| Publish a table once it is settled | Used for narrow tables, whose read-back then overlaps their builds. It would leave the whole read-back of the 25 TB table to the end. |
| Publish only updates and deletes, read behind the loaders, and end with a pass over the keys | Used for tables that are mostly TOAST, where the heap and the number of keys are small. |

A table moves to its ordinary publication under a `SHARE` lock, because the walsender applies the old publication to the earlier changes of a
transaction that commits afterwards. The walsender still reads the load's WAL.

## Builds and windows

- Two serial concurrent builds of a 4 GB heap took about 220 s, each reading it twice from a disk that the loaders used. Heaps up to 8 GiB now get simultaneous
  blocking builds. The slot then retains the loaders' WAL, so they pause when a quarter of its limit is left.
- Pacing had permitted 130 MiB/s while the copy ran at 25 MB/s. The dozen statements around a chunk's rows counted as queueing, so a slow
  server shrank the window. They no longer count, and DDL no longer resets the window. This is from reading the code; its gain alone was not measured.
- A target latency of twice the lowest recent one, as in BBR, was not built: under a standing queue that minimum only rises.

## Measurements

Single runs on four cores of a busy machine with PostgreSQL 15, so only counts compare.

| Change | Measure | Result |
|---|---|---|
| One read | TOAST pages that the source had read at the first match, of 35,501 | 32,425 |
| Read-back | From a target's last row to the permitted cutover, 307 MiB at 20 MB/s | About 2 s |
| Read-back | Changes that a target's hasher decoded for 21,000 loaded rows | Under 900, all markers and positions |
| All | A growing partitioned `jsonb` table under unthrottled writes, with a partition created, detached and dropped every 3 s | Matched after 72 s, by when it had grown from 225 to 425 MiB |

The source's agent needs about 5.7 µs for a narrow row of 190 bytes: 27% compression, 21% conversion and hashing, and about 14% the merge and its flush.
Pooling the block buffers and sizing each chunk's memory from the last removed `growslice`, which had been 15% of the profile.

## What stands in the way

In a one-log run at 7afa18f6 the source and the last target matched about 25 s after the last row, instead of 340 s. But the narrow table loaded at 13 MB/s,
although pacing permitted 64 MiB/s. The source's host was 89% busy, and its agent got 335 s of processor time in 560 s while 4.5 of its threads were
runnable. At that share the merges hold the index's mutex almost always, the feed falls 16 s behind, and the reads wait for it. The likely cause is that
the kernel shares the processors between the agent as a whole and each of 800 backends. No tuning of the agent closes a factor of five; it has to run on another host of the site.

## Wrong guesses

- The comparison with the source's standby was the largest statement in a profile of the copy, so we made it wait for the copy. It already did; the profile included the seconds after the load.
- Counting before the read gave an exact allocation, but then the count did the disk reads, and the window would have taken them for a fixed delay.
