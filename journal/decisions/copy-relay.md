# Sending bulk data out of the source site once

Replaced by [the pipeline](bulk-copy-pipeline.md). This describes releases up to 63c854af.

## Problem

Three targets that copy independently send every row over the source site's uplink three times, and read it from the
production server three times.

## Options

| Option | Verdict |
|---|---|
| Copy the first target, then copy the others from it | Not built: it doubles the time to the first match. |
| Read finished chunks from the first target's database | Not built: its rows are inconsistent until the end, so its queue and its snapshots would enter the correctness argument. |
| Cache compressed chunks at the first target | Not built. A cached chunk is valid only for a target whose applied position precedes its snapshot, so every round would void the chunks in flight, and a table without a key is one chunk of any size. |
| Gather identical requests and broadcast one read | Chosen. It stores no rows. The read starts after every request that it serves, so it is correct for the same reason as a direct read. |

Everything else in the relay affects only how often a read is shared. Targets request chunks in the same order and
report a cursor under a 3 s lease; the relay caches planned ranges so that they ask for the same ones. Rounds end on
multiples of their duration, so that targets apply the log at the same time.

## Result

With three targets, the donor sends within 10% of the size of the incompressible data once
(`TestRowsLeaveTheSourceOnceAndCompressed`).

## Mistakes

Two stalls of a minute, the limit for which a read waits:

- After the relay restarted, two targets had different bounds for the same chunk index. Each request waited for the
  other target, which had already made its own. An end-to-end test that took 80 s pointed to it. The relay now
  records that a member has requested a chunk, whatever its bounds.
- A resumed target with only queued keys left still had its cursor at the start, so the others waited for it. A target
  now reports the end of its schedule.

## Remaining cost

Planned ranges are held in memory. After the relay restarts, targets that stood at different keys do not share the
rest of that table.

## Details omitted from the manual

### Several targets

Row data leaves the primary's site once. The agent of the first target site in the configuration gathers the
targets' requests for a chunk and sends one read to all of them, so they advance at the speed of the slowest.

| Fault | Effect |
|---|---|
| A target is unreachable | The others go on after 3 s. Its missing chunks are read again later. |
| A target is reachable but behind or stuck | The others wait for up to a minute, then ignore it until it reaches that chunk. |
| The relay is unreachable | Targets read from the primary directly. They may not share reads again before the next table. |
