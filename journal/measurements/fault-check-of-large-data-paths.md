# Large transactions, index builds, gaps and range repair under load and faults

A model that wrote none of the product code read each redesign, extended `test/chaos` for it, and checked the recorded histories.
The runs had four cores of a machine with a load average of up to 290. None lost an acknowledged write, showed a part of a
transaction or gave a false verdict. They found three bugs, of which one weakened the scrub's proof. Few ran on the last commit, eb22dcd0.

## Promises and the schedules that test them

| Path | Promise | Family and what it adds |
|---|---|---|
| Large transactions | A replica shows all of one or nothing, and an open one stalls neither repair nor verdicts. | `large`: 15 styles with rollbacks, savepoints, DDL, key changes, unique exchanges and two phases, beside short writes of the same rows. Readers hold old snapshots. |
| Index builds | Every copy gets the primary's valid indexes, and a new primary has each acknowledged one. | `index`: DDL directly after each build, rows that fit an index only while it exists, and a cutover while a reader delays the target's build. |
| Gaps | Each replaced row is in the quarantine, and a damaged primary permits no cutover. | `gap`: damage on the primary and a replica, a rewrite, and a server that refuses to send WAL. |
| Range repair, first pass | Intact rows stay a prefix, and no corruption of a loading replica gives a match. | `divergence`: thousands of corrupt rows among intact ones that clients write. |
| Promoted standbys | They admit no write, and continue from the fork. | `follower` |
| Staged hold | A long transaction sees no error, and a rehearsal changes no primary. | `drain` |

The new paths begin at sizes such as 16 MiB or 500,000 rows, and a history of hundreds of such transactions does not fit in memory.
So these families run on a build whose thresholds `thresholds.go` lowers. One run of `large` then committed 162 transactions that
replicas had written in advance, and rolled back 60. **No fault run had data of the real sizes**, apart from two scripts: a promotion
during an open 45 MB transaction, and a unique index that commits during a cutover. Both held.

Not tested: pooler hooks, a gap whose WAL was removed (the history's slot keeps it), and transaction ID wraparound.

## Bugs found

| Run | Observation | Cause |
|---|---|---|
| `drain` 1, `divergence` 3 | The scrub logged damage in an intact table, and every verdict was a match. | After a first pass behind the loaders, a target's second pass read only keys, and still counted as a full scrub. A write during that read exposed it. Guesses at a race in the write log and at blind writes were wrong. Fixed in eb22dcd0. |
| `gap` 4 | After a repair of the primary, its standby had the restored rows twice, and blocked a cutover. | The scrub had blamed the intact standby for rows that the gap pass found absent, and so did not rewrite the table. Fixed in f8255449. |
| `index` 2 | All replicas stopped serving reads. | The client renamed the invalid index of an interrupted build. Fixed in 91b92333. The client now stops at an error, because replicas also lack such an index after `REINDEX`, which is a documented limit. |

## Planted bugs

| Bug | Family | Detected as |
|---|---|---|
| The applier commits rows before their position | `mixed` | P2 |
| The verdict compares only row counts | `mixed` | P4 |
| Three of four copies are a match | `mixed` | P5 |
| A replica commits the parts of an open transaction | `large` | P2 |
| A large index stays empty | `index` | Unequal indexes |
| Unproven rows do not block a cutover; repair saves only some rows | `gap` | P1 |
| The copy's reader misses rows | `divergence` | P2, and no false match |
| The same, without the server's count of each range | `divergence` | P4, a false match; only with the third seed |

## Runs

| Family | Seeds that passed (commit) | Failed |
|---|---|---|
| `large` | 1, 2 (before 854a29ce landed); 3 (09a2fbe8); 4 (90c3853f); 5 (ed7fc104); 6 (eb22dcd0) | |
| `index` | 1 (before 0fe7d2e1 landed); 2 (c6ab20ab); 3 (90c3853f) | 2, earlier |
| `gap` | 1, 2 (about e15b46b7); 3 (cae27809); 5 (90c3853f); 4 (bec39eab); 6 (eb22dcd0) | 4 (90c3853f); 6 at first, because the test rewrote a page with a wrong checksum |
| `divergence` | 1, 4 (cae27809); 2 (90c3853f); 3 (00b15cf4); 3, 5 (eb22dcd0) | 3 (b3e04627); 5 (bec39eab) had the same false correction |
| `drain` | 2 (eb22dcd0) | 1 (b3e04627) and 2 (bec39eab), only by that false damage |
| `copy` | 1 (09a2fbe8); 2 (cae27809); 3, 4 (90c3853f); 5 (ed7fc104) | |
| `follower` | 1 (cae27809) | |
| `capture` | 1 (c6ab20ab); 2 (ed7fc104) | |
| `slot` | 1 (c6ab20ab); 2 (90c3853f) | |
| `fence`, `promotion` | 1 (c6ab20ab) | |
| `restore` | 11 (23c4f93c) | |
| `commit` | 2, 3 (9ef99f54) | |

The runs on bec39eab had a build that prints a stack at each correction of a digest, which the search for crashes reported.

The second history checker passed `cutovers`, `corruptions`, `faults` and `promotions` on b3e04627, with seeds 9202 to 9205.
Its profile `databases` (9201) failed twice. On b3e04627 its last cutover needed the new acceptance of unproven rows. With that, on 23c4f93c,
the cutover was refused at its timeout of 30 s, after two preparations of about 15 s each. It passed on eb22dcd0, with 16 cores.
Under the heavy load, `drain` often showed that warming the target's cache took half the timeout and read nothing; the cause is unknown.
The profile `operators` did not complete, and the families `mixed`, `compound`, `storage`, `standby`, `integrity` and `adoption` were not run on the new code.

## Earlier changes

- The checker had come to accept any cancellation of a pooled client, because the test's own signal could arrive late. The cancelled
  sessions now have their own role, and so their own connections, and that allowance is gone.
- A holdable cursor that computed SQL declares gets no acknowledgement without the standby, in either pool mode. `commit` has two such styles.
- Enum labels that are not UTF-8 are copied and replicated in a `SQL_ASCII` database, also in arrays, composites and keys.
- No replica repeats an earlier `VACUUM` after a cutover, a restart or a rollback. After a cutover it also omits one that ran while its agent was down.
- A deferred trigger that is created without event triggers did not make a gateway's commit asynchronous in any attempt.
