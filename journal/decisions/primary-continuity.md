# A primary must prove that it continues the log

## Problem

Twelve bugs had one cause. The primary was presumed current unless an LSN comparison, the anchor's age or a statistics
counter objected, and after 5 s without an answer. Each of these is missing evidence, not evidence.

## Design

1. **Every write waits after a server start.** The trigger compares `lagproof.confirmed_run` with the postmaster's start
   time plus an OID, which a restored dump changes. Only the log leader, a cutover's opening or the operator sets it.
2. **The leader confirms only on proof** that the database holds the furthest transaction that a store or a replica
   knows: the anchor, the timeline history, the same server run, `lagproof.logged_lsn`, or the slot repeating it.
3. **`held` is durable.** The fence's row records the position that must be reached, and any divergence, so a store that
   knows less cannot reopen it. Holding takes no lock on `accepted_epoch`.
4. **The gate is the proof that nothing else was written.** If `confirmed_run` still names the run that wrote the anchor,
   no later run has admitted a write. This replaces the statistics, except for a backup of an earlier release, and survives crashes.

## Options for a restarted primary without its slot

The anchor trails the log by a second, so it cannot tell this ordinary case from a base backup of that second.

| Option | Result |
|---|---|
| Fence whenever the anchor is behind | Every such restart under load would need an operator. |
| `pg_last_wal_replay_lsn()` and `pg_xact_status` | No proof after a second restart, and XIDs are reused. |
| Look for the last transaction's rows by `xmin` | Fails for deletes, subtransactions and rows that were written again. |
| Write the anchor before each block | Exact, but up to 25 row versions a second that a long snapshot retains. |
| Set a sequence to the WAL position before a block is appended (chosen) | Exact, with no bloat. One call covers a whole backlog. |

These options were compared by reasoning, not measured.

At first a block of only markers did not set the sequence, because that transaction would defeat the hasher's proof that
the server is idle. That fenced an intact primary in `TestResyncAcceptsOnlyWhatAWriteInTheGapExplains`: the replicas had a
last checkpoint that no store had any more, so nothing showed that it was only a marker. Every block now sets it, and
`lagproof.logged_xid` tells the hasher about the transaction.

## A timeline switch that is not the fork

The first version took the timeline history as exact. It is not if a backup first runs as a primary, extends the old
timeline with its own WAL, and is promoted later. The history is now ignored if the fence was held before the switch, and
each transaction that `logged_lsn` does not cover must be committed according to `pg_xact_status`. If no log store saw
the first run and it reused every one of those XIDs, the loss is still missed.

## Who may confirm

A store's files can be restored with the database; its memory cannot. A process that has followed the log in this epoch
therefore confirms alone, so a crash or failover during a link break needs no operator. Otherwise every replica's agent
must answer. A quorum is not enough, because one replica alone can hold the last transaction.

## Cost

- A primary that restarts with no log store running, or together with all its stores while a replica is unreachable,
  accepts no write until a node answers or the operator runs `SELECT lagproof.confirm_start()`. So does a restored dump.
- After a failover, writes also wait for the log store's takeover and one round trip to the other sites, at most 1 s.
- A write statement with an epoch reads one more sequence.
- A block of the log waits for one small commit on the primary and its standby, also in a cutover's
  pause. None of these was measured.

## Not solved

- `nextval` and reads on a restored primary do not wait, except [in a gateway](../bugs/gateway-transaction-spans-roll-forward.md).
- Without the slot, a `COMMIT PREPARED` on the restored primary before it is fenced leaves no trace. If the log also has
  that commit, its rows in a table without a key are inserted twice.
- A dump is fenced but not rolled forward. For a base backup, see [its entry](../bugs/primary-restored-without-slot-is-not-rolled-forward.md).
