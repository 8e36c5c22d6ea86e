# Reads during a resync

## Problem

A read endpoint admitted a transaction on an observation of `lagproof.position` that was at most 100 ms old, and the agent
waited 500 ms before a resync changed any row. P2 therefore depended on a clock: a gateway that stalled for longer between
the admission and the statement, or inside an open transaction, returned rows that were no prefix of the log.

## Options

| Option | Assessment |
|---|---|
| Check the state inside the client's transaction | The check is a query, after which `BEGIN ISOLATION LEVEL` fails. One query string can also hold several transactions. Not built. |
| The agent terminates the readers' backends | It cannot tell a gateway's backends from others, and cannot signal a superuser's without being one. Not built. |
| Forward a response only within a lease on the last observation | Free in the common case, but the monotonic clock of a suspended virtual machine stops. Not built. |
| **Read a counter after each response, before forwarding it** | Chosen. It needs no clock. |

Reading the state again is not enough, because a whole resync can fit into one stall. The agent therefore advances the
sequence `lagproof.resync_count` after it has left `streaming` and before it changes a row. The gateway reads the sequence
before the state at admission. An equal value after the response proves that no row had changed when the server produced it.

A superseded primary leaves the log without changing a row. The independent check got one read from it just after its fence had closed, because the
count advanced only with the resync. The fence now advances it in its own transaction, through new storage, so that no admission can see the new count with the old state.

## Cost

Each response of a read endpoint waits for one more round trip to the site's own server, which concurrent sessions share.
It uses a connection of its own, because the monitor connection waits up to 100 ms for the applier's lock on
`lagproof.position`. The primary endpoint pays nothing. The 500 ms delay stays for gateways of the first release.

## The primary endpoint

The last independent check paused a gateway through a promotion. Its open sessions then read the old primary, and saw partial
transactions once that site's resync had begun. The gateway only polled the fence once a second.

| Option | Assessment |
|---|---|
| Read the counter after each response here too | Doubles the round trips of every write. Not built. |
| Terminate the old primary's sessions when it is superseded | Misses a superuser's on a managed server, and ends direct sessions that should get the fence's error. Not built. |
| **A lease of 2 s on the poll** | Chosen. After it expires, an admission or a response first checks the fence. A superseded copy waits for the lease before its resync. It also covers a stall through a cutover. |

The lease costs two clock reads for each transaction. It does not cover a virtual machine whose monotonic clock stops while it is
suspended, or a monitor connection that fails while the clients' connections work. The next successful poll ends those reads.
Within the lease, the checker's script still read the old primary's unchanged rows in 2 of 14 runs; with stalls above 2.7 s, in 0 of 12.
One later schedule read them for 0.5 s without any stall.

## Closing the gaps of the lease

A failed check first renewed the lease, so that a password rotation would not stop the sessions. That was a wrong guess: an open monitor
connection survives a rotation, and a new one reads the password file. The check now fails closed. A response waits for a successful one, because ending its session at the first failure would let one slow
query of the monitor end every busy session. It also read only the fence's row, which stays
open while a transaction that has written blocks the change; it now reads `lagproof.revoked_epoch` too. The lease expires by the wall clock as well,
which `time.Now` already returns, whereas `CLOCK_BOOTTIME` would be a system call for each response.

A cutover did not wait for the lease of a gateway that it skipped.

| Option | Assessment |
|---|---|
| Wait 2 s between the close and the commit | The wait alone equals the default `max_pause`, so one dead gateway would abort every attempt. Not built. |
| Refuse a cutover with an unreachable gateway | Misses a gateway that restarts after its hold. Not built. |
| **Stop the renewals before the pause** | Chosen. The source records the attempt in `lagproof.announced_attempt`. A gateway that has not prepared for it gets no lease and checks each response. The driver waits 2.2 s, outside the pause, only if it skipped one. |

The announcement follows the gateways' preparation, so those that take part never lose their lease. `BenchmarkCutoverStall`, three alternating
runs of four cutovers on a shared machine, had median stalls of 83, 95 and 111 ms before, and 88, 74 and 185 ms after. The load average was
178 at the end of the last run, so these figures exclude only a wait of the lease's length. On an idle machine, with the target's sequences stopped too, the longest
stalls of three alternating runs were 87, 82 and 60 ms before, and 80, 68 and 94 ms after; the medians were 57, 62 and 35, and 65, 55 and 63.

A promotion cannot announce anything to a site that it cannot reach. An isolated primary and gateway cannot tell a promotion from a lost
link, through which they must keep working. What is avoidable starts when the site learns the epoch.

| Option | Assessment |
|---|---|
| Wait for the lease before the fence's row changes | The same reads happen; only the row changes later. Not built. |
| Terminate only the gateways' backends | Nothing in `pg_stat_activity` identifies them. Not built. |
| **Terminate every client session, once, at the revocation** | Chosen, although rejected above: the operator has attested that there are none. It needs no clock, and also rolls back the transactions that have written. The lease remains for sessions that lagproof may not signal. |

The checker's script then read no row in 3 of 3 runs. A restored backup keeps its sessions, which began after the restore and should get the fence's error.

## Other findings of that check

A demoted primary took the time of its demotion as its last commit, so one that learned the decision 12 s late passed
`max_staleness = '2s'`. It now has no commit time until it applies the new epoch's first marker.

`BEGIN READ WRITE` let `nextval` run on a replica. A standby refuses that mode, but some drivers send it for every transaction,
so the gateway rewrites it to `READ ONLY`.

A function could still turn `default_transaction_read_only` off.

| Option | Assessment |
|---|---|
| Stop the sequences of every replica | Complete for replicas, but each replayed statement on a table resumes and stops all of them, at more than 0.5 ms each. It cannot cover the primary site's read endpoint. Added later, without that cost; see `stopping-sequences.md`. |
| **End the session when the server reports the value `off`** | Chosen. |

We expected the report to replace the scan of SQL text. It cannot: the server never reports `transaction_read_only`, and reports the default only at the
end of a batch. Two deliberate forms still got a value in a test on version 15: `SELECT permit_writes(); COMMIT; SELECT nextval(...); RESET ALL`, and
a function that calls `set_config('transaction_read_only', NULL, true)`.

A read that was admitted just before a replica left `streaming` returned a NULL position in 7 of 14 schedules, with rows that were still a prefix.
We first meant to correct only the manual, because advancing the count in that transaction needs a lock that a reader of `pg_sequences` can hold.
The agent then tried for 1 s, and otherwise used a plain `nextval` later. The count is now a row of its own table, which is transactional and waits for
no reader, so both the timeout and the second path are gone.
