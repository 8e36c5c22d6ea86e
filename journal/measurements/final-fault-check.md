# The last fault check of the redesigns

A model that wrote none of the product code recorded what clients sent and got while nodes failed under load, and checked each record
against promises P1 to P5. The final product code is c01b1e0d. The runs had 8 to 32 cores, often with a run queue above 100, and data of a few
megabytes. They found one defect, in adoption, which is fixed, and one rollback that missed its pause, which is open. No run lost an acknowledged write outside `promote` or gave a false verdict.

## Findings

| Observation | Cause | Outcome |
|---|---|---|
| `start --adopt` of a promoted standby failed with a deadlock in six of six attempts (`follower` 404, f005da61). | It locked objects of schema lagproof before the fenced tables, and a refused writer locks them in the opposite order. | Fixed in 32e487f8. The same seed passes on c01b1e0d. |
| A cutover was refused beside DDL with breaks of 0.15 s, in one run on an overloaded machine (91667181). | The verdicts fell behind. | The known issue had been narrowed to DDL without a break, and has its wider text again. |
| A rollback with 1,700 sequences aborted at the pause of 2 s in six of six attempts (`sequence` 528, c01b1e0d). The cutover before it had paused for 1.9 s. | Four attempts ended in step `ready`, which sets the sequences. Overload is likely and not proved: three schedules and their builds shared 8 cores. | **Open**, and not repeated. Each abort was safe. The run ended before its first fault. |

## Runs

An L marks lowered thresholds.

| Check | Commit | Passed | Failed | No result |
|---|---|---|---|---|
| Each of the 24 lines of `make chaos`, with one seed instead of eight | c01b1e0d | 23 | `sequence` 528 | |
| Chaos | f005da61 | `fence` 401, `capture` 402 and 406, `restore` 403 | `follower` 404 | 3 were stopped for time, and a first batch for overload. |
| Chaos | 91667181 | `objects` 441; `mixed` 411 with a source on PostgreSQL 14 | | |
| The 16 planted bugs | c01b1e0d | 14 detected | | No time for "three matching copies out of four" and the bug of `large` |
| The second history checker | c01b1e0d | `cutovers` 9501, `promotions` 9502, `faults` 9503 | | `operators` 9504; see below |
| The same | 91667181 | `databases` 9401, `corruptions` 9402 | | |
| `force-decision` under writes on two shards | 91667181, c01b1e0d | 4 forced commits; 3 forced aborts on c01b1e0d | | |
| `apply-definitions` under writes, with 14 kills of the command, agents and servers | 91667181 | 1 run | | |
| The 261 earlier reproductions and wrong answers | Mixed | 234: 162 on c01b1e0d, 71 on f005da61, 1 on 91667181 | 14, all in `known_failures.txt` | 9 failed in their set-up, and the 4 of `speed` were not run. |

The seeds on c01b1e0d were `follower` 404, `objects` 501, `restore` 502, `copy` 503 L and 512, `large` 504 L, `gap` 505 L, `adoption` 506, `promotion` 507,
`mixed` 510, `standby` 511, `integrity` 513, `storage` 514, `compound` 520, `slot` 521, `fill` 522, `divergence` 523 L, `index` 524 L, `commit` 525,
`capture` 526, `drain` 527, `sequence` 528, `start` 529 and `fence` 530. Together they had 257 faults, 86 cutovers, 617,558 acknowledged writes,
16,560 writes with an old epoch and 7,263 matches.

No check of `operators` 9504 reported a violation, but the checker's test of itself failed: a lowered position in the last read went undetected.
That happens if this read overlaps the previous one. The history was not kept, so the cause is not confirmed, and the run counts as no result.

Eleven entries of `known_failures.txt` now pass, among them adapted copies of the five that did not get past their set-up. These set-ups failed:

- Seven scripts need `asyncpg`, JDBC or `libfaketime`, which the machines lacked.
- `add_column_updates_every_row` needs `gateway.allowed_networks`, and was not adapted.
- `keyless_copy_restarts_after_break`, a known failure, twice did not see 22 MB on its link within 70 s. The cause is unknown.

Four scripts failed first and passed later. `upgrade_keeps_old_sql_functions`, `superuser_ddl_stops_managed_target` and `minor_upgrade_is_false_index_damage` were adapted in between.
`large_mismatch_delays_later_mismatch` had no verdict within 80 s beside seven other scripts on f005da61, and passed unchanged on c01b1e0d.

## The eleven wrong answers

The scripts ran on c01b1e0d unless a commit is given.

| Point | Seen to hold | Evidence |
|---|---|---|
| 1. A gateway's commit is lost in a failover. | Yes | The script of 63c854af, and family `commit` |
| 2. DDL during the slot's creation | Yes | Both scripts of 63c854af, adapted |
| 3. Damage spreads after a volatile default. | In the designed form | Both scripts, adapted. The replica still takes the damaged value, and the verdict is `match`. It saves the intact row, `verify` names the table, and the cutover is refused. |
| 4. The index check is blind on a large table. | At a small size | One absent entry among a million was found and rebuilt with `maintenance_work_mem = 1MB`. The rate at 1.5 billion rows is [computed](../decisions/index-check-miss-rate.md). Wrong heap pointers were not injected. |
| 5. A cutover to a target that cannot carry on | Yes | Full log disks and an unreadable `pg_hba_file_rules` each refuse it. |
| 6. False lag | Yes, except for the dashboard | Both scripts of the lag pass. The dashboard's delay was not observed. |
| 7. A library that fails to load | With a substitute | An `amcheck.so` that could not be loaded gave no finding of damage. The real package upgrade was not run. | |
| 8. A point-in-time restore is undone. | For one command | Family `restore` requires the fence to stay until the roll-forward is accepted. Keeping the restore was not run. |
| 9. Data checksums | Yes | A target without the source's checksums blocks by name, and `start` warns about a source and a target without them. |
| 10. An owner's code runs as lagproof's role. | Yes | The script of 63c854af |
| 11. A new unlogged table | Yes | `verify` and the report name it as not covered. |

## Adapted copies

They are not in the repository.

| Script | Adaptation | As strict |
|---|---|---|
| The second history checker | Gives `accept quarantine:unproven` if a fault has replaced a database's disk. No run needed it. | Yes |
| `resync_command_deletes_lost_rows` | `VACUUM FULL lagproof.marker` in the gap forces a resync. | Yes |
| `stale_coordinator_cuts_over_one_shard` | `max_connections = 150` | Yes |
| `superuser_ddl_stops_managed_target` | Sets `gateway.allowed_networks`, as point 5 requires. | Yes |
| `frozen_row_damage_spreads_in_gap`, `long_transaction_spreads_damage_in_gap`, `roll_forward_overwrites_later_write` | `lagproof.confirm_start()` precedes the write without a log store. The first two also pass with a forced resync. | Yes |
| `queued_read_ignores_min_position_after_failover` | The replica's standby is asynchronous, because apply now waits for a synchronous one. | Yes |
| `upgrade_keeps_old_sql_functions` | Masks the long numbers in `enforce_fence`, which holds the server's run ID. | Yes |
| The two scripts of point 2 | The DDL runs in the background, and is repeated if its error says so. | Yes |
| `rewrite_in_gap_spreads_damage`, and the two scripts of point 3 | The DDL runs beside an unread slot that is then dropped. A saved intact row, named by `verify` and by a refused cutover, counts in place of a mismatch. | No: the replicas serve the damaged value meanwhile, as [the rule for unproven rows](../../docs/repair.md#unproven-rows) allows. |
| `minor_upgrade_is_false_index_damage` | Replaces `amcheck.so` with that of version 18, because the machine could not download 15.18. | No: it is one library and another error. |

## Edits of tests that had no second reader

| Edit | Verdict |
|---|---|
| f005da61, cache warming | As strict: the assertion is unchanged, and the eviction follows the added wait. Only read. |
| f005da61 tolerated a recovery conflict on a standby. | It hid a defect. fe3d108a fixes that and removes the tolerance. |
| ab1d1d6c waited for the standby's slot. | Less strict. 6408ff76 fixes the product and removes the wait; 24ce3ba5 tests the refusing side. |
| 397b953a, `validation_stops_apply` | As strict: another test covers the fixed statement. |
| 397b953a made the collation script intermittent. | It could no longer show a fix. 6fd45e47 adds a test without the race. |
| 397b953a, `continuous_ddl_blocks_cutover` | The narrower claim had no test, and failed; see the findings. |
| The checker allows another epoch while a fence is pending, and a rollback beside an initial copy. | Both follow docs/guarantees.md. They had no unit test, and now have tests of both sides. |
| `gap` expects no refusal after a failover to an intact standby. | As strict: it counts the intact rows first. |
| `objects` allowed a saved object on any copy after any lost connection. | Too loose. Now only the copy that lost its connection around a cutover may save one. |
| e758068d, the hasher's gap test | As strict: it follows a stricter rule. |
| 210cd121, cache warming; ff88f2f9, a change during the hold | Stricter: each now proves its precondition. Only read. |

## Not checked

- The other seven seeds of each line of `make chaos`, and family `sequence` under faults on the final code.
- The reproductions of speed and of the other issues' directories, which need an idle machine.
- The effect of the pacing fix (7b472c07) and of the keepalive options (f92285c4), which were only active in these runs. No run was shown to reach the
  race that 6734bf05 fixes.
- The pooler hooks, other consumers' slots and the selection, which the previous check covered; and data of the real sizes.
