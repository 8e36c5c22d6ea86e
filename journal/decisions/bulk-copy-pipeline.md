# The initial copy as one pipeline

## Problem

At 63c854af a cutover was permitted after 588 s at full size, against a limit of about 90 s. The link was 36% used while rows
loaded, and idle while indexes were built and rows were hashed. Loading and applying alternated, each round parsed every chunk's
snapshot, chunks were key ranges (49 reads of each page with a random key), a break lost all eight chunks of 32 MiB, and three
targets advanced at the rate of the slowest. The target was not frozen.

## Design

[The measurements](../measurements/bulk-copy.md) say what is built, what it gained and what is left.

```
donor --read, compress--> relay (cache of recent chunks) --> transfer --> load --> freeze, build indexes, analyze --> hash
log store ------------------------------------------------> apply, a second or two behind the chunks in flight
```

### Chunks are ranges of tuple identifiers

A chunk is a range of `ctid`s, read in its own snapshot. The donor compresses it into memory and ends the snapshot before it waits
for the pacing or the link. A range that exceeds the buffer is refused and split, down to one tuple. The length of the next range
comes from the bytes that the last ones held. The loaded ranges of a table are a merged set, in memory and in `lagproof.copy_chunk`.

### The applier trails the chunks

The target asks the donor for a *barrier* twice a second: a marker's position and a later snapshot. The donor takes their snapshots
in the order of their markers, so a greater position means a later snapshot. A chunk's *floor* is a barrier that preceded its read.

The applier *admits* a transaction under barrier B if it precedes B's marker, is visible in B's snapshot, and no chunk in
flight has a floor below B. It accepts no chunk whose floor is below a barrier that it has used. The log has 64-bit
transaction IDs, so this holds at any backlog.

### Why a replica ends as a prefix of the log

1. **Every chunk includes every transaction admitted before it commits.** That is the admission rule.
2. **A stored row is never behind.** A chunk inserts only keys that are absent. The changes of a key that run after that insert are
   a suffix of its history that starts no later than the chunk's snapshot. An insert replaces the row, a delete removes it, and an
   update assigns all that it changed, so once the log passes that snapshot the row is exact.
3. **No row is absent.** The applier writes a table's changes from its first committed chunk on; earlier ones are in every chunk by (1).
   Take a row that exists at the end. If it has no written change, it has had one `ctid` in all the snapshots, in a page that existed in
   each, so one range returned it. If its last written change is an insert, it is stored. If that is an update, the row was
   present, or the applier recorded the key in `lagproof.copy_missing` in the same transaction. After the log has passed the last range's
   snapshot, those keys that are still absent are read by key, as chunks under (1) and (2).
4. **The exception is a key change with an unchanged TOAST value**, which takes values from another key's row. As before, the new key is
   queued and read again at an exact position.
5. **A table without a key** is read in one snapshot and receives exactly the transactions which that snapshot lacks.
6. **No chunk crosses DDL.** The donor refuses a read unless the table's catalog version is that of the round's first barrier. The
   applier stops before DDL or `TRUNCATE`, the chunks in flight end, and the next round replays it with no chunk in flight.

`VACUUM FULL` changes the `ctid`s but no row, so (2) still holds: the ranges start again and the stored rows stay. A copy that
63c854af began satisfies (2) as well, and continues in the same way.

A chunk and a batch can insert the same key at once. The chunk yields after a short lock timeout and repeats from memory through a
staging table. A batch that met a violation locks `lagproof.copy_chunk` first, so it never takes a race for a conflict of two rows.

### Options for merging pages with the log

| Option | Verdict |
|---|---|
| Insert the row of an update that finds none | Not built. By arithmetic, at 120,000 updates/s about five rows of each chunk would race with the applier, so every chunk would wait or repeat. |
| Read only rows whose `xmin` precedes the table's first snapshot | Wrong: a frozen row keeps an `xmin` from before a wraparound. |
| Spool a table's changes until it is loaded and indexed | Not built. The replay of a 25 TB table's day of changes overlaps with nothing, and DDL would outdate the spool. |
| Record absent keys, and read them by key | Chosen. Most such rows arrive with their page, so each TOAST value crosses the link about once. |

### Flow control

Two kinds of window bound the bytes in flight: one from request to arrival, and one from request to commit for each lane of tables.
Each grows while its latency is below a target and shrinks above it, so it converges on the rate times that target. The target is
half a second plus four round trips for the transfer, and twice that for a lane. A chunk is at most an eighth of a window, and each has its own connection. So a break repeats
about a second of work at any bandwidth, and 10 Gbit/s at 80 ms gets about 30 streams.

Tables with the most deferred indexes come first. One whose window is full leaves the link to the next, so a table that its loaders limit
overlaps with one that the link limits. A table that is mostly TOAST gets two loaders, and one with a BRIN or clustered index gets one, in order.

### The relay never waits for a slow target

A target claims its next chunks from the relay. It gets the cached chunks that it has not seen; only if there is none does the relay
read the range that the target proposes. A slow target therefore skips ahead with the fastest, and reads what it skipped later. The source
sends extra bytes only in proportion to the difference of the rates. The relay delays new reads only while a target restores the schema or replays DDL.

The single relay has since been [replaced](relay-on-every-target.md).

### Indexes, freezing and statistics

A table's deferred indexes are built once its own rows are exact, while other tables load. A small table's build blocks its changes for a
moment. A large one's is concurrent, under a temporary name, and is cancelled if replayed DDL needs its lock. `VACUUM (FREEZE, INDEX_CLEANUP off)`
follows the loaders while pages are cached, and again after the builds, whose snapshots keep it from freezing. `ANALYZE` follows the load.
A cutover is blocked while the unfrozen bytes, at the measured vacuum rate, would outlast the transaction IDs at the source's rate.

### Digests

[Hashing beside the initial copy](hashing-beside-the-copy.md) has the design that was built.

### Tables without a key

The donor keeps the exported snapshot under a lease, so a link break repeats only the chunks in flight. Changes to a multiset commute, so the
applier inserts at once and records the deletes until the load ends. After a restart it
[continues in another snapshot](copy-across-ddl-and-lost-snapshots.md).

### Many tables

Nothing that runs for each chunk or barrier reads all tables. Only a round's start does, and a round lasts until DDL arrives, and at least four times as long as its start took.
