# The initial copy on saturated hosts

## Problem

At f5be46fd the full-size test loaded its rows in 463, 552 and 668 s (half, 90% and the last copy), where 63c854af had needed 227, 419 and 434 s.
One replica lost its hasher's slot, and no cutover was permitted after 860 s. The pipeline had been tuned on idle hosts, without DDL. Pacing was
one cause. This record has the others.

Local figures are single runs on five cores of a busy machine, so only bytes, counts and processor times compare.

## Changes

| Cause | Change | Evidence |
|---|---|---|
| Each target ended its round for DDL at its own time, and missed what the others read meanwhile. It fetched those ranges later with catch-up reads, or from the primary. | A target that ends its round takes the outstanding offers, and the directory ignores proposals for up to 5 s. The others then end theirs too. | 410 MB with DDL every 4 s: the source sent 254 MB instead of 374, and a cutover was permitted after 48 s instead of 64. |
| A scan was rejected if the feed had applied a commit that its snapshot lacked. A chunk then took up to 30 snapshots, and the scrub any number. | The scan tracks changes before its snapshot is taken, so the snapshot needs only a fixed set of commits. | With a 40 ms round trip to the primary: 138 snapshots for 138 chunks, against 154 for 109. |
| The hasher's walsender reads every loaded row on one processor, although it sends none. | The slot is created once most narrow rows are loaded, or before the first long build. | 750,000 rows and 200 MB of TOAST: the walsender took 1.45 s instead of 2.31, in a run whose other processes took a tenth more. |
| Every shard with less than 80% of the largest remainder had two to six chunks in flight, even if a slow host and not the link limited the largest. | Only a shard whose transfers are slow counts as the largest. | Read in the code. |
| Narrow rows that the source's processors limit filled the window, and left the link idle. | Each lane has a window for the donor's work. | Not measured alone. On one shard it made all tables end together; see below. |
| DDL ended a round during a blocking build, behind which the next round's applier waited for up to 25 s. | The round goes on loading until the build ends. | Not measured alone. |
| The loaders paused for the slot only during a build, at 75% of its limit. Builds and vacuums never did. | All three wait at 50%. Builds whose own WAL would exceed 40% are concurrent, and so hold no transaction ID. | `TestLoadWaitsForASlotThatNearsItsLimit` fails without the pause. |
| The last vacuum followed the builds and the applier's backlog, and took up to 113 s. | It precedes them. | It still took 11 to 55 s for 4 GB; see below. |
| A blind merge read each changed row by itself, under the index's mutex. | It reads them together, without the mutex. | 10 million rows: 580 and 960 single reads instead of 3,500 and 1,400, with the first version of the change. The rate on a fast disk is the same. |
| The copy waited for every open write transaction of the server. | It waits only for those that can have committed. | `TestOnlyACommitThatIsNotYetVisibleDelaysTheCopy` |
| The scrub's scheduler slept 20 times as long as its last run, which included waits for the index. | The sleep is bounded by the number of tables. | A gap of 1.03 s before a key pass. |
| A last round only confirmed that nothing was left. | It is skipped. | It took 0.55 s, and three reads of the catalog. |
| A backend visits all its plans and cached types for each invalidation. | Loaders and builders reconnect after 100 tables. | A loader needed 3 ms for a table at 4,000 tables and 12 ms at 20,000. |

## Where the time goes

One shard of the full-size test at 916b4b61, before the first and the last change above: 12.7 GB, 7,500 changes/s, partition DDL every 30 s, a source of
eight processors and replicas of four. A cutover was permitted after 365 s with pacing, and after 260 s without. The second run:

| Phase | Seconds | Source | Replica |
|---|---|---|---|
| The source reads and hashes | 0 to 142 | 70 to 76% busy, of which the application needs about 48%. Its agent got 2 cores with 8 threads runnable: compression 28%, conversion and hashing 22%, the digest index 15%, sockets 10%. | 60 to 65% busy. Of 3.6 to 4.6 loaders, 1.1 to 1.5 waited to extend a relation. |
| Missed chunks and missing keys | To 161 and 187 | | 55% busy |
| Freeze, builds and read-back | To 257 | | 90% busy: the freeze took 11 to 26 s, the builds 17 to 24 s after it, and the read-back 43 to 66 s beside both. |

The link needs about 65 s. The processors need more: a replica used about 650 s of them, which is 160 s on four, and the source has about
3 idle cores for 2.7 cores of work at this rate. So **the limit of these hosts is about 160 s, and it is the replica's processors.**

## Other checks

| Check | Result |
|---|---|
| A limit of 96 MB for the slot, a `max_wal_size` of 48 MB and data checksums | The slot was still lost, before and after these changes, and the copy completed. It happened during a concurrent build, whose scan probably wrote page images for hint bits. Nothing pauses a statement that runs. |
| Updates of documents during the copy, a scrub, a cutover and another scrub | No damage was reported. The earlier false report fits [the pass that read only keys](../bugs/second-pass-reads-only-keys.md), but was not reproduced. |
| 600, 4,000 and 20,000 tables, before the connections were replaced | 22, 122 and 1,099 s. The last shared its processors with tests. A target's loaders took 1.5, 12.6 and 240 s of them, its builds 4, 22 and 155 s, and its restore 4, 22 and 145 s. It was not repeated. |
| `digest_build_under_load.sh` | 4.1 times the idle build, against 2.8 at 92e1b288 and a goal of 5. It took 12 times as long while a test suite started on the same processors, and timed out beside another cluster. |

## Not built

| Option | Why not |
|---|---|
| S2 instead of zstd while the source is the limit | By estimate it saves an eighth of the source's work, and sends up to twice the bytes of compressible rows. |
| Narrow rows strictly first | By arithmetic it gives 195 s against 200: the builds then overlap the documents, but both need the replica's processors. |
| Reading narrow rows back behind the loaders | The pass over their keys would cost as much as the read-back. |
| Fewer rewrites of the digest index during a first pass | They are 0.9 of the 17 µs that a replica spends on a narrow row. |
| A freeze that skips the pages which the applier has changed | `VACUUM` takes no range, and skips only 32 or more frozen pages in a row. So under scattered updates each one reads most of the heap. |
| DDL without the end of a round | It needs a proof that the statement concerns no loading table. It is the next step: a round's end costs about 3 s. |

## Wrong guesses

- I took the rejected snapshots for the main cause of the idle backends on starved sources, and the commit says so. The emulation showed only
  1.4 snapshots for a chunk. The limit for shards explains the same symptom, and the two were not separated on those hosts.
- `time_to_permitted_cutover.sh` once gave no verdict in 250 s, and the relays were suspected. No hang occurred in 14 scaled runs. Its 1.5 GB need 250 s at
  `pacing.min_rate` with its pauses, and that host was starved, so pacing is the likelier cause.
- That script limits each link, not the source's site. With a relay on every target the rows cross three links, so its limit of 7.7 s is too generous.
