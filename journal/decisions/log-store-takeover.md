# Log store takeover without assigning a position twice

## Problem

Either store must be able to continue the log, with an old or empty disk, while the other is dead and the coordinator is
unreachable. The design asked for a mirror that is "durably marked stale" but did not say where.

## Options

| Where leadership and the stale mark live | Why not |
|---|---|
| etcd | An isolated primary site, or a lost quorum, would stop the log at the next store fault. |
| The leader's disk | The stale mirror cannot read it when it matters. |
| The slot as the lock | A paused leader keeps it. If the mirror terminates the holder, two stores that cannot reach each other terminate each other in turn. |
| The primary database (chosen) | Without it there is nothing to log anyway. |

The lease is a session advisory lock with `idle_session_timeout = 3s`. The same session writes the anchor, so a former
leader cannot.

The anchor replaced the stale flag. Positions are a function of the WAL and of one earlier (position, cursor) pair, so
two stores that prove continuity cannot disagree, even if both briefly believe that they lead. Storing that pair before
each slot confirmation lets a stale or empty store continue at once, leaving a gap that it fills from the other store
later. With only a flag it would have had to wait, or force a resync.

Determinism suggested serving without waiting for the mirror. We kept the wait for one case: a machine that hosts both
the primary and the leader fails, and an asynchronous standby is promoted. Only a mirror that holds everything served can
then tell that the WAL has forked.

## Departures from the design

- A new generation jumps to the second next multiple of 10 billion. A stale store cannot know the last position
  served, so dense positions across a lost slot would have required both stores. The size of the hole is unknown anyway.
  A bound from the WAL distance was considered first; it does not hold across a fork.
- The hash chain covers one segment on one store. After a takeover the stores cut blocks differently, and a refilled
  segment has no predecessor to chain to. Segments are linked by position instead, and each follower's last cursor is
  checked against the log when it connects.
- Whether transactions after a final marker are released depends only on the WAL (an abort marker), never on the
  coordinator's record, so that both stores decide alike. They are skipped rather than buffered, and decoded again
  after an abort.

## Mistakes found later

- A lost slot started a generation while a cutover was between its final marker and its commit. The target left the final
  position to resync, the attempt committed, and no primary opened. The cutover fault tests found it. A generation now
  waits for the decision.
- A new leader continued from the other store's tail, which that store had appended but did not serve yet. Followers
  took "nobody serves it" for "nobody holds it" and resynced after a plain restart. Two chaos seeds found it. A follower
  now waits while any store holds its next change.
- Followers first accepted any store that held their next position. A former primary that returns with an old disk can
  log its own markers beyond its final position, so each epoch is now read only from its own site.
- Confirming only through the last transaction's commit record would block a clean shutdown of PostgreSQL, which
  waits until the flush location reaches the end of the WAL. Each confirmation is followed by a status update with a zero
  flush location, which makes the server use the write location.

## A store fetched back what it had deleted

The search for gaps read the list of segments and the last deleted position under two locks, and retention published that
position only after removing the files. The two loops tick at 1 s and 2 s from the same start, so they can meet: the store
saw the deleted range as a gap and copied it from its peer. A restart lost the position altogether. The first response
was to make the cluster test wait for three deletions, which hid the race. The log now updates both under one lock and
keeps the position in the name of an empty file.

## A slot that outlived an epoch of its site

Random delays at locks, selects and socket calls failed `TestLogContinuesAcrossCutoverAndBack` once; process stalls had not.
The target's anchor says "wait for `epoch_start`" until the first anchor write of the new epoch, a second later. If the site
lost the primary role and became a target again before that write, and before its stores dropped the slot, the next leader
reused both. It logged the old epoch again and then jumped to the new one. Where both fell into one block, that block had
valid checksums and could not be decoded, and the log stopped for good. Otherwise the append failed.

| Option | Why not, or why |
|---|---|
| Write the anchor before serving `epoch_start` | It races with the periodic write, and an idle store serves its tail without it |
| Replace the slot if the log's tail follows the anchor's LSN | After a restored disk a new slot precedes the tail, and would be replaced forever |
| Start a block and a segment at each epoch | Repeating the old epoch moves the anchor there, from which no takeover can continue |
| Skip every `epoch_start` that `lagproof.position` shows to be past | Chosen. One transaction writes that row and the marker |

A second `epoch_start` in one pipeline is now an error, so that no such block can be built.

The test of that fix, under the same delays, found another fault. A follower waited only for unreachable stores of the leader's
site. One that was still in an earlier epoch therefore resynced at once if that epoch's stores were restarting. It now waits for
them too, unless their site has been removed.

## Details omitted from the manual

### Change log

| Term | Meaning |
|---|---|
| Position | The number of row changes and markers so far. It continues across cutovers. |
| Generation | A run of the log without a hole. A lost slot starts the next one at least 10 billion positions further on, so no position is used twice. |
| Leader | The log store that reads the slot. It holds an advisory lock in the primary, so takeover needs no coordinator. |
| Mirror | The site's optional second node with the role `log_store`. It copies the log and takes over when the lock is free. |
| Anchor | The row of `lagproof.log_anchor`: a position and its location in the WAL, written every second. Any store can continue the log from it, even with an empty disk. |

Changes are grouped for up to 40 ms; a marker ends the group at once. A transaction is served after
the synchronous standby has flushed it and both stores have synced it. After waiting
1 s for the mirror, the leader continues alone until the mirror has caught up. While a configured synchronous standby
is down, nothing is served, as nothing is acknowledged to clients.

### Faults

| Fault | Effect |
|---|---|
| The leader is killed, or its disk is full | The mirror takes over within 1 s. |
| The leader is paused or loses power | Its lock expires after 3 s, and the mirror takes over. |
| A store has a torn or corrupt segment, or an old or empty disk | It keeps what is valid and copies the rest from the other store. Corruption is found when a segment is read. |
| The only store that holds a copy's next change is unreachable | The copy waits for `log.missing_store_timeout`, then resyncs. |
| No store runs | The slot retains WAL up to `max_slot_wal_keep_size`. Beyond that the slot is lost. |
| PostgreSQL restarts, or fails over with the slot | Streaming resumes. |
| The slot is lost | A new generation starts, and every replica resyncs: only differing rows move. |
| The primary lacks logged transactions | See [below](../../docs/change-log.md#a-primary-that-lost-transactions). |

After a takeover or restart, PostgreSQL first decodes its last 15 to 30 s of WAL again.

### Retention

A segment is deleted once every replica has applied it and the primary has hashed it; the newest 256 MiB stay. At
`log.max_size` the oldest segments are deleted regardless, and a copy that needed them resyncs. `lagproof status` shows
the time left at the current write rate.

Each store needs disk space for `log.max_size`, plus the uncompressed size of the large transactions that are open at
one time. Those are spooled under its data directory until they commit.

### Files

Segments are in `log/` under the node's data directory, named by generation and position range. They hold row values,
compressed but not encrypted. An empty `.deleted` file names the last position that retention removed, so that a store
does not copy it back from the other. The format is versioned, and described in `internal/changelog/segment/format.go`.
