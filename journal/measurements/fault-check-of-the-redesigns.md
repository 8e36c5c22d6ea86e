# The redesigned paths under load and faults

A model that wrote none of the product code read each redesign, extended `test/chaos` for it, and checked the recorded client
histories. The last runs were on 79787ab3, beside a full test run on the same 32-core machine. They found no lost write, false
verdict, crash or stall. Each family has one seed there, so a rare race can remain.

## Promises and the schedules that test them

| Path | Promise | Family and what it adds |
|---|---|---|
| Gateway commits | An acknowledged write survives a failover. A cancelled commit is never a success, also through a retry. A cutover gives no error. | `commit`: 35 styles of asynchronous, cancelled, hidden and duplicate commits, in up to five protocols, with and without a deferred trigger. The standby is killed and then promoted. A probe also requires that the standby has flushed WAL at each acknowledgement. |
| Fence | No write commits after the final marker, on a replica, or with another epoch. Each write raises `synchronous_commit`. | `fence`: 11 styles of direct writers with cached plans, held locks and savepoints stay connected to both sites through ten cutovers, with restarts and failovers. |
| Capture | The log has each transaction once, in commit order, whichever reader decodes it. | `capture`: backlogs, long and rolled-back transactions, DDL, terminated backends, paused walsenders and failovers. The result counts the temporary slots of each kind. |
| Initial copy | A replica's first position is an exact prefix, with the primary's indexes. The copy resumes after any fault. | `copy`: moved rows, key changes with TOAST values, unique exchanges, partitions, a table without a key, `VACUUM FULL` and DDL, with link breaks, restarts and a failover. |
| DDL without a slot | No value is lost under `match`. | DDL during the failovers of `capture` and `slot` |
| Restore to a recovery target | The primary stays fenced until the operator chooses. | The last step of `restore`, which then rolls forward |
| Scrub and index check | Damaged pages and indexes are reported, and block a cutover. | `integrity`, unchanged |

Not tested: keeping a restore under load, the staleness of a plain read under the gateway's lease, pacing's bounds, and transaction ID wraparound.

## At 63c854af

`fence` (seed 2), `capture` (1 to 3) and `copy` (1 to 3) passed. `commit` (1, 2) failed in two ways, both fixed since:

- Asynchronous commits were acknowledged before the standby had them. Seed 1 missed that known bug: the load's next synchronous
  commit flushes such a commit within milliseconds, and then every response waits. The probe was added for that reason.
- A retry got SQLSTATE 23505 at once for a row that a failover then lost. This was not known.

## Planted bugs

Each was detected with seed 1.

| Bug | Family | Commit |
|---|---|---|
| The gateway's proof lets the client suppress the warning | `commit` | 1b40c3fc |
| The trigger's shortcut makes commits asynchronous | `standby` | 1b40c3fc |
| An open fence accepts older epochs | `mixed` | 1b40c3fc |
| A close does not drain the shortcut's writers | `fence` | 01ac961d |
| A temporary slot's walsender loses updates; SQL batches lose updates | `capture` | 01ac961d |
| The copy forgets moved rows | `copy` | 01ac961d |

The earlier bug in `skips_standby` was no longer detected in five schedules, because the shortcut bypasses that function; the second
row replaces it. The unchanged bugs against P2, P4 and P5 were not run again. A backlog of test size decodes in less than the 0.5 s
after which parallel readers start, so `capture` reached them only once it paused the walsenders.

## While the redesigns landed

| Family | Seeds and commits | Failed |
|---|---|---|
| `commit` | 611, 612 (8e5e9ad9); 613 (c353dbd4); 632 (e7b08ab9); 642 (cc2124a4) | 632 |
| `fence` | 631, 634 (e7b08ab9) | |
| `capture` | 605 (c383b151); 607, 608 (0c6bcf93); 623 (c353dbd4); 650 (1b40c3fc) | |
| `copy` | 621, 622, 624 (c353dbd4); 633 (e7b08ab9); 640, 641, 645 (cc2124a4) | 645 |
| `restore` | 604 (c383b151); 606 (09991f81, 0c6bcf93) | 606 at 09991f81 |
| `slot`, `integrity`, `standby` on PostgreSQL 16 | 603 (c383b151), 601 (6d7d029f), 614 (c353dbd4) | |

- **632:** an ordinary client got 08007 in transaction mode. The server's log shows that its wait really was cancelled, 12 ms after a
  targeted session had finished, and no client had sent a cancel request. So the test's `pg_cancel_backend` had reached a pooled backend late.
  The checker now allows 08007 and 57014 while that client runs in transaction mode.
- **645:** PostgreSQL 15.20 failed its crash recovery with `could not create file ... File exists`. It does so without lagproof too, if a
  crash follows the rollback of `CREATE UNLOGGED TABLE` before the WAL is flushed. The second start succeeds, so the test now makes one.
- **606:** the new restore step could not read its WAL files.

## At 79787ab3

All 13 families of `make chaos` passed, with one seed each: `commit` 901, `fence` 902, `capture` 903, `copy` 904, `mixed` 905,
`compound` 906, `standby` 907, `slot` 908, `restore` 909, `adoption` 910, `promotion` 911, `storage` 912 and `integrity` 913. They checked
242,317 acknowledged writes, 236,436 replica states, 3,160 matches and 50 cutovers, under 176 faults.

A second, separately written history checker passed its six profiles, with seeds 9100, 9101 and 9103 to 9106.

Of the 184 earlier reproductions that ran there, 181 passed. Another 45 passed on e7b08ab9, 580d6ea4 or 1b40c3fc, and were not repeated.
Most of those that already failed at 63c854af were left out; the copy of a table without a key now survives a link break.

| Reproduction | Why it did not pass as written | Adapted copy |
|---|---|---|
| `upgrade_keeps_old_sql_functions` | The trigger function holds the fence's state. | Passes with those constants masked |
| `stale_coordinator_cuts_over_one_shard` | Two shards need 108 connections on their target server, so `start` refuses the default of 100. | Passes with 150 |
| `superuser_ddl_stops_managed_target` | A role that cannot read `pg_hba_file_rules` now blocks the cutover. | Not run |
| `add_column_updates_every_row` (at 1b40c3fc) | The same | Passes with that blocker accepted |
| `fenced_primary_reopens_without_rows` (at 1b40c3fc) | The roll-forward takes 0.1 s, so the script's poll misses the held fence. | Passes, reading the node's log |

Five reproductions had not got past their set-up at 63c854af. Their adapted copies pass there and at 79787ab3, but were not run on a build
that has the original fault. `queued_read_ignores_min_position_after_failover` makes the replica's standby asynchronous.
`frozen_row_damage_spreads_in_gap`, `long_transaction_spreads_damage_in_gap`, `rewrite_in_gap_spreads_damage` and
`roll_forward_overwrites_later_write` call `lagproof.confirm_start()`; the third uses `VACUUM FULL` if its DDL is refused in the gap.
