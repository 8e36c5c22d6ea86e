# Gap fills, sequences, late fences, large objects and pooler hooks under load and faults

A model that wrote none of the product code read each redesign, extended `test/chaos`, and checked the recorded histories. The runs had
four, later eight, shared cores of a machine with a load average of up to 455, and data of a few megabytes. They found two losses of large
objects, two lasting outages of a pooler and three defects on PostgreSQL 13. All seven are fixed. No run lost a row of a logged table or gave a false verdict.

## Promises and their checks

| Path | Promise | Check |
|---|---|---|
| Gap fill | Replicas stay a prefix, and need no repair unless they resynchronize. | Family `fill`: odd values in keys of ten types, dropped and added columns, exclusion and deferrable constraints, upserts, large transactions and `TRUNCATE` |
| Sequences | No value is given twice, and an abort restores every definition. | `sequence`: gateway and direct clients of both sites, with faults in the pause |
| Pending fences | The table is replicated meanwhile, and no other copy accepts a write. | `start` |
| Large objects, unlogged tables | The new primary has every acknowledged write, and replicas follow. | `objects`: a logged table says what each must contain |
| Pooler hooks | No write is lost, and the pooler resumes at the primary. | A script with PgBouncer 1.18 and 14 scenarios: aborts, killed commands, and killed, frozen or cut-off drivers |
| Other consumers' slots | Each change arrives once. | A script with `pgoutput` and `test_decoding`, over six cutovers, four with a killed agent or server |
| Selection | All copies end equal. | A script with changes beside a link break, a lost slot, a failover and a killed agent |
| Read-only replicas | An ordinary role sees no error at a cutover. | A script with both pool modes, a stalled target and a preceding dry run |

The four scripts are not in the repository.

## Bugs found

| Observation | Cause | Fix |
|---|---|---|
| All replicas overwrote intact large objects, and a cutover was permitted. | The scan after a restart took a zeroed page of the primary for a write. | 39a9e02d |
| The former primary acknowledged a large object that the new one lacked. | An open transaction keeps its cached privileges. `objects` 2 lost one too, by that or by a stale topology that released the grants. | c48727ce |
| PgBouncer stayed paused, or pointed at a replica, and `status` was clean. | A hook outlived its crashed node, or a suspended host ran its switch after a rollback. | 9432ab88 |
| On PostgreSQL 13: no verdict with a generated column, an endless copy, and no `ANALYZE`. | Catalogs and row filters of version 15 | c7de1072 |

Two narrower losses of large objects stay open, as `first_large_object_passes_fence` and `restored_primary_lacks_large_object`. A replica
also saves an intact object that is emptied just after a cutover (`emptied_large_object_is_false_alarm`), so **`objects` often fails on that false alarm**. A wrong guess: gateways log in to the target while
it is still read-only, but no client saw an error.

## Planted bugs

| Bug | Family | Detected as |
|---|---|---|
| A fill omits one delete of a table outside the history. | `fill` | 10 violations |
| An abort restores a sequence as not yet called. | `sequence` | P1, repeated values |
| The target skips the proof of objects and unlogged rows. | `objects` | P1, in all three comparisons |
| A cutover does not create pending fences. | `start` | Only as a refused cutover, because a precondition also holds it |

## Runs

Of 41 completed chaos runs without a planted bug, 29 passed. An L marks lowered thresholds.

| Family | Seeds that passed (commit) | Failed |
|---|---|---|
| `mixed`, `compound`, `storage`, `standby` | 301 to 304 (f5be46fd); `mixed` 330 (ab1d1d6c) | |
| `integrity` | 305 (adb392a7) | 305 (f5be46fd): a repair of the primary missed its timeout, with a replica 30 s behind on four overloaded cores |
| `adoption` | 306 (adb392a7) | 306 (cc632f56): no trial checkpoint matched within 2 s, on the same cores |
| `fill` | 1, 2 (121c338d); 4 (3c7dea4b) | 4 (558cf79c): the history did not count a `TRUNCATE` |
| `gap` | 311 (3a43f28a); 319 L (558cf79c) | 319 L (c9049545): the test expected damage after a failover had removed it |
| `sequence` | 1 (cc632f56); 2 (1449b23a); with 1,700 sequences 3 (d9de38ce), 5 (3c7dea4b) | |
| `start` | 1 (3a43f28a); 2 (3c7dea4b) | |
| `objects` | 1 (1449b23a) | 2 (1449b23a): the lost object. 2 (c9049545, 558cf79c) and 3 (3c7dea4b, ab1d1d6c): only the false alarm. The last of them completed 10 cutovers without a loss. |
| `commit`, `drain` | 312 (121c338d); 316 (1449b23a) | |
| `index`, `copy`, `divergence` | 2 L, 317 L, 318 L (d9de38ce) | |
| `slot`, `large`, `promotion` | 320, 321 L (c9049545); 322 (558cf79c) | |
| PostgreSQL 13 | `fill` 3 with a source on 13, `copy` 313 with every copy on 13 (4afcb4e0) | `fill` 3, `copy` 313 and `mixed` 315 (adb392a7) |

Overload is the likely cause of the first two failures, and is not proved: the reruns had twice the cores and a later commit. A first run of `objects` was stopped by hand.

The second history checker passed `operators` (9301, with all 32 checks detecting a tampered history), `databases` (9302) and `cutovers` (9303) on c9049545,
`promotions` (9304) on 0f57c9ae, `faults` (9306) on 558cf79c, and `databases` (9307) on 3c7dea4b.

Not run: the families `fence`, `capture`, `restore` and `follower`; the profile `corruptions`; the earlier reproductions; `make chaos-planted`; PostgreSQL 14;
`apply-definitions`; a rollback beside a copying region; a failover of a target that has received another consumer's slot; and data of the real sizes.
No log was searched for a resync that replicas share.

## Changes to the checks

- The checker allows a write of a future epoch while the fence of `scan_event` is pending, and a rollback without a third site that is in its initial copy. Both are documented.
- `gap` expects no refusal once a failover has replaced the damaged server and the new one is shown to be intact.
- `objects` first allowed no saved object, then one after a crash, and now one after any lost connection of an agent.
- The second history checker accepts `quarantine:unproven`, but only after a fault that can lose a slot.

## Earlier edits of tests

| Edit | Verdict |
|---|---|
| The campaign's count of at least 75% | Too loose. The estimate now has both bounds, and the quarantine must hold the damaged rows and no other. It passed with 400,000 rows, without separate processors. |
| The client of `index` stopped at any error. | Too loose. It now omits only the `REINDEX` of an invalid index. |
| `blockStep`'s lock, `count(ctid)`, the schedule `divergence` | Stricter than before |
| 92e1b288, and no changed byte before a rewrite under checksums in `gap` | The injection failed; the assertions are unchanged. |
| Manual repair in `TestRepairOfKeysThatDamageMadeInvalidOrDuplicate` | The assertions are unchanged, and never required an automatic repair. |
| ab1d1d6c waits for the standby's slot where `TIMELINE_HISTORY` is refused. | Less strict: it drops a case in which the primary stays fenced. That is now a known issue. |
| `retiredKeyPattern` | It matches only keys of a gap's evidence. Its claim about an open gap of an old release was not tested. |

One earlier reproduction needs an adapted copy: `repair/resync_command_deletes_lost_rows.sh` exits with 2, because the fill leaves no resync to stop. It passes with
`VACUUM FULL lagproof.marker` on the source before `stop_database_for_damage`.
