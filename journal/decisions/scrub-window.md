# The scrub's window and the shared buffers

## Marker latency

A chunk can be merged only after the feed has passed a marker that follows its snapshot. The continuous scrub had three chunks of
1 MiB in flight, and `lagproof scrub` 24 of 4 MiB. At 1 s of latency that is 3 and 96 MiB/s, and 40 TB within a third of
`scrub.max_age` needs 198 MB/s.

What waits is digests, about 200 bytes a row, so a count of bytes read was the wrong bound: 4 MiB of 19 KB rows take 40 KB. The window
now holds 960,000 rows, and at most 480 chunks. At 1 s that permits about 450 MiB/s in the background, 1.8 GiB/s in the foreground,
or 900,000 narrow rows a second (calculated).

| Option | Verdict |
|---|---|
| A window in bytes, from the measured latency | Not built. Memory must bound it anyway, and then a smaller one gains nothing. |
| One marker for the snapshots of several connections | Not built. A marker on the snapshot's own connection also proves that the snapshot belongs to the feed's WAL history. |
| One snapshot and marker for the chunks of up to 0.5 s | Written first. DDL would wait that long for the snapshot's lock, with every query behind it. |
| The same for half the latency, up to 0.1 s (chosen) | Many open snapshots became cheap with the [shared write log](shared-write-log.md). |

With the replica's walsender stopped for 0.95 s of each second, `lagproof scrub` read 480 MB of wide rows in 1.3 s, against 0.7 s
without the delay, and 2 million narrow rows with their index in 4.5 s, against 2.2 to 2.5 s (three cores of a busy machine). The same
experiment failed twice on 63c854af, because the stopped walsender was replaced, so the old figures above are calculated. With the walsender stopped for good,
`TestContinuousScrubReadsOnWhileItsMarkersAreDelayed` reads a whole table, and did not end within 70 s on the old code.

| Processor time of a pass | Agent | Server |
|---|---|---|
| 19 KB rows, for each GB | 1.4 s | 1.4 to 1.8 s |
| Narrow rows, for each row | 1.4 µs, or 2.2 in a first pass | 0.55 µs |

In a first pass, reading and hashing take 33% of the agent's time, the lookups in the index 25%, the merge 12%, and writing and
merging runs 16%. Only the merge is serial. Allocating each chunk at its expected size then saved 12% of a later pass: 2.41 to
2.50 s for 2 million rows, against 2.75 to 2.92 s.

Hashing a table while others still load was not built. It needs the replica's slot during the load, which would then decode every loaded row
and retain the WAL of the index builds.

## Shared buffers

Only sequential scans, sample scans and vacuum read through a ring buffer. A TID range scan does not, and no read of TOAST does.

| Option | Verdict |
|---|---|
| A cursor over a sequential scan | One snapshot for the whole table. |
| Short sequential scans with `LIMIT`, each continuing at the position of synchronized scans | The application's scans move that position, readers cannot divide the table, and TOAST remains. |
| `TABLESAMPLE SYSTEM` | Its samples cannot be made disjoint. |
| A limit on the rate (chosen) | A page survives the clock sweep if the application uses it often enough in each turn. |

With 128 MB of buffers, a client read a table of 64 MB at 8,000 random pages a second, so each page once a second. TID range scans read another of 512 MB:

| Scan, MiB/s | Time to read 128 MB | The client's misses |
|---|---|---|
| 0 | | 0.00% |
| 13 | 10 s | 0.01% |
| 32 | 4 s | 6.6% |
| 128 | 1 s | 48% |
| 400 | 0.3 s | 76% |

The continuous scrub of a busy server now takes ten minutes for that amount, so pages that are used once a minute stay. The first scrub and
`lagproof scrub` have no such limit, because someone waits for them. They still evict, and pacing does not see it.
