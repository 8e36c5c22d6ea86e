# Promotion after the loss of the primary site

## Problem

With the primary site destroyed, `cutover`, `region remove --force-quorum` and `verify` all refused and named each other.
Only `uninstall` made a survivor writable, after which gateways routed to the lost site and the first insert hit a duplicate key.

## Decisions

The alternatives below were rejected by argument; none was built or measured.

- **A promotion is a cutover attempt without its source.** It reuses the attempt number, the single compare-and-swap, the
  supervision of a dead driver and the fence's `ready` phase, so an interrupted command needs no recovery of its own.
  A second protocol would have had to exclude cutovers and repeat their proof.
- **Survivors catch up from each other.** The log stores are at the lost site, so each replica keeps its newest blocks
  (`log.replica_size`). Promoting only the furthest survivor fails when that site has no log store, or differs by shard.
  Resynchronizing the others costs a key scan. The price is one more sequential write of the log on each replica.
- **The proof needs no marker.** No primary can emit one, so each survivor computes its digests at a barrier in its own WAL.
- **Positions jump by at least 10^12**, because an isolated primary goes on assigning them.
- **Sequences are sampled from the primary.** The log shows only stored values, not those that `nextval` handed out.
- **Lost changes are decoded from the old site's log and slot**, up to the transaction that fenced it. The rows that
  the resync quarantines would give neither the order nor the transactions.

## Results

- The exhaustive test explores four mixes of promotions and cutovers, of 31,704 to 78,176 states, and finds three planted bugs.
  It models a copy as behind or not, so the choice of the final position is tested only end to end.
- With two shards and 160 transactions/s on one shared machine, two runs of the command took 447 and 454 ms until the
  cluster was writable and verified. The lost nodes refused connections at once; nodes that drop packets add the 2 s of
  `SurvivorTimeout`: with eight idle shards and every node of the site paused, one run took 3.0 s until writable and 3.2 s
  until verified. Neither is a measurement at peak load.

## Failures and wrong guesses

- Each survivor first marked its position row as a checkpoint, and returned that checkpoint. The independent check emptied the target's table after
  the primary had died, and `promote` called it equal: an idle primary's last position already had a checkpoint, and a position is sealed once.
- The plan took its final position from a log store of the lost site that only the operator's host could reach, and the survivors waited for it until
  the timeout. Each survivor now reports what it can fetch itself, and the preview names the choice.
- The read endpoint of a primary never compared positions, since a primary has every write. An isolated one does not, and served a client that had
  the promoted site's position. It now asks its own log for any position above the highest that it has seen there.
- The first end-to-end test and chaos seed 2 expected a coordinator member that restarts after the loss to restore the quorum.
  By design it does not trust its disk until it has reached both others. `region remove --force-quorum` overrides that,
  but then reported only that the site was the primary. It now says that the quorum is restored, and both tests take that step.
- Seed 2 also destroyed the primary just after the rejoined site's first match, while one copy was still `rebuilding`.
  Such a copy cannot be promoted, so the schedule now waits for `streaming`.
- The test expected "may lack the last" during a partition. A `status` that reaches both sides gives the exact lag instead.
- The chaos family once exited with 1, and seeds 1 to 8 did not reproduce it. Seeds 12, 13, 15 and 16 did: the second or
  third promotion found no quorum. When a lost site rejoined, the leader removed the spare coordinator at once, while the
  returned member needed up to 5 s to become a voter. A site lost in that interval took one of only two voters with it.
  A running member now stays until every selected one votes; a dead one is still removed at once. Seeds 12 to 30 then
  passed. Making the schedule wait for three voters would have hidden the fault.

## An open transaction on the old primary

In the independent check a paused gateway held a write transaction open. The fence waited for it, timed out and retried, and the old primary accepted
writes between the attempts for all 30 s observed. The resolver now first revokes the epoch with a plain `setval`, which waits for no transaction.
That transaction could still commit, and was exported as lost. The revocation now also terminates the client sessions; see
[reads-during-a-resync.md](reads-during-a-resync.md#closing-the-gaps-of-the-lease).
