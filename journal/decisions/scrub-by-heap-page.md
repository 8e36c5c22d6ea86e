# The scrub reads heap pages, not key ranges

**Problem.** The scrub must compare every stored row with the index under live writes, find indexed rows that storage has
lost, and get past a page that cannot be read.

**Options.** The design shared primary-key chunks with the initial copy. But a key range is read through the index, so it
cannot see a row that an old page brought back after its index entry was vacuumed; planning the next boundary can itself
hit the bad page; and the heap reads are random. Ranges of `ctid` have none of these faults. They are sound across snapshots
because a row moves only by an update, which the feed shows, or by a rewrite, which changes the file node.

**Lost rows.** Counting the rows read would need to know whether each change falls before or after the scan, and the stream has
no `ctid`. Each entry instead carries the number of the last pass that read or wholly wrote it, and each table counts the others.
Only a nonzero count triggers a sweep, whose keys are read again before they are declared missing. The cost is that
each pass rewrites the index, which at the paced rate is small.

**Merging with the feed.** The design rolled a chunk of rows forward in the shared snapshot package. Here the index already
holds the result of every later change, so only unchanged TOAST columns are rolled forward, as digests. A read registers its
snapshot, and is refused if the index already has a transaction that the snapshot lacks. We first planned to buffer changes
from before the snapshot; refusing is simpler, and also covers a commit that was decoded while it waited for the standby.
Storing the writer's xid in each entry was rejected because deletes would need tombstones.

**Duplicates.** An old page can hold a row whose newer version is on another page. Correcting the index to whatever was read
last would end in a match. A second sighting in one pass therefore queues the key for a count that bypasses the index.
Our end-to-end test expected `different` for such a row and got `extra`; SQL confirmed two rows.

**Keyless tables** take one snapshot: an event does not say which of several equal rows it changed.

**Failover.** The design invalidates scrub evidence only when slot continuity fails. But a promoted standby has a disk that no
pass has read, so the evidence is now tied to the timeline.

**Many tables.** With 3,000 tables, 44% of a core went into deriving the job list after each finished table. Jobs now start from
a queue, and the list is derived at most every 100 ms at that size.

## Details omitted from the manual

### Scrub

A pass reads a table by ranges of heap pages, each in a short snapshot, and compares every row with the version
that the WAL wrote for that snapshot. It then reads by key each indexed row that it has not met. A difference is written
to the index, so the next checkpoint reports it as a mismatch. A pass resumes after a restart.

| Damage | Reported as |
|---|---|
| A changed byte in a heap or TOAST page | `different`; `missing` and `extra` if it is in the key or the table has none |
| A zeroed heap page | `missing`, for each row of the page |
| A page of an older version | `different`, `missing` or `extra`; a key that now occurs twice is `extra` |
| A stored generated column that differs from its expression | `different` |
| An unreadable page, a failed checksum or a missing TOAST chunk | `different`, for each row that cannot be read |

A pass that met an unreadable page does not count towards `scrub.max_age`, and an index cannot be built over such a page.
After the [repair](../../docs/repair.md), run `scrub` for that table.

```
lagproof scrub    # rows, indexes and standbys of every copy, now; exit 1 if damage was found
lagproof scrub --site cloud-b --table public.shipment
```

The continuous scrub reads as fast as [pacing](../../docs/pacing.md) allows, for at most a quarter of the time, and starts a pass of a
table at most once per `scrub.interval`. Damage in an idle table of a few hundred megabytes is therefore reported in about a minute.
A copy of up to 16 MiB is read at 2 MiB/s, and `scrub.rate` sets a fixed rate instead. An index build, the command, and a pass that
a cutover needs read on `scrub.workers` connections at `scrub.foreground_rate`; see [configuration.md](../../docs/configuration.md).
`throttle` overrides both rates, and `pause` suspends both.

### Generated columns

The WAL feed omits stored generated values, so three checks cover them.

| Check | When | A difference is |
|---|---|---|
| The expressions, and every function, operator and cast that they may reach, are equal on all copies | Each checkpoint | A `schema` mismatch |
| Each stored value equals its expression on its own copy | Each scrub, and after such a function changes | `different` |
| Each stored value of a replica equals what the primary computes from the same inputs | The same | `pending`, naming the table; the replica's log names the key |

The last check finds what no catalog shows, such as another version of a collation or stemmer. It sends the keys and input
columns of the table to the primary, so a replica's scrub of such a table waits while the primary is unreachable. To clear a
difference, make the servers agree and rewrite the row, or drop the expression with `ALTER COLUMN ... DROP EXPRESSION`.
