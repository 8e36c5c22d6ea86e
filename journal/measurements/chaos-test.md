# The chaos test

The checker must decide whether a `match` at position P was true, and whether a replica that reported P held the log's
prefix up to P, without trusting lagproof's log, positions or digests.

## Where the true order comes from

| Option | Why not, or why |
|---|---|
| Serialize the load on a counter row, and let clients record the order | No two commits would overlap, so neither parallel apply nor the difference between WAL order and visibility order would be tested |
| Commutative transactions, compared as sets | Shows that a state is some set of transactions, not that it is a prefix, or which one |
| Commit timestamps | They are taken before the WAL insertion, so they can disagree with the log's order |
| A `test_decoding` slot on every copy, read once at the end | Chosen. It gives the primaries' true order, and every state that any replica ever committed, instead of samples |

Only the last was built. The slot is never advanced, so a standby can inherit it: `dev` copies its state file and the
WAL into each base backup. It then survives failovers on PostgreSQL 15, where lagproof's own slots do not. A disk that
a fault destroys is moved aside and [read after the run](#the-wal-of-a-dead-server).

A trigger that does not fire for replicated changes writes each client transaction's epoch into the WAL. That separates
client writes from applied ones on every copy, which is all that P3 needs.

The checker counts changes from the creation of the database, and lagproof from the creation of its slot. The
difference is inferred for each log generation by majority, and must then explain every observed state. A constant error
in all positions of a generation would pass; it would have no effect on any promise.

Snapshot reads by clients remain, because the WAL shows commit order and not visibility. The same digest, computed in
SQL at the end, checks the rebuilt rows against the stored ones.

## Planted bugs

The first five schedules passed, which proved nothing until the checker had failed. Each of five one-line bugs, built
through `go build -overlay`, was detected by the first ordinary schedule and attributed to its own promise. Build tags
would have put the bugs in the product's source. A test fails when an edit no longer applies.

## Schedules

The `mixed` family came first. In its first 12 runs only 2 cutovers were aborted behind the closed fence, so the
`compound` family aims at that moment and at running recoveries. It found the log store fault below in 2 of its first 14
runs, after about 140 mixed runs had missed it.

A schedule uses about 3 cores. Four at once on 8 cores reached a load average of 180, and about half of the planned runs
finished. That overload exposed the copy that never ended.

The `storage` family came last, for the faults that had only single tests.

| Way to fill a disk | Why not, or why |
|---|---|
| `RLIMIT_FSIZE` | Needs no privilege, but fails with EFBIG, also fails overwrites, and stops the node's log, which holds the verdicts |
| A small tmpfs and a ballast file | The ballast uses memory, and the size must fit every role |
| A tmpfs for each disk, remounted with its current usage as its size | Chosen. It is repeated every 5 ms, because etcd, Pebble and PostgreSQL free or recycle files |

The mounts are in the supervisor's own mount namespace, so a killed run leaks none, and an ordinary user gets one through
a user namespace. Preallocated files hide a short fault from a running process, so half of the faults also restart it.

An unrelated database is empty, or has the same tables and rows: only then can a gateway's client write to it. Its WAL
enters the history from the moment at which lagproof gives it a state, so a client's write to it counts as lost.

A prepared transaction's identifier holds its decision, and a resolver finishes those that clients abandon. Once
`PREPARE TRANSACTION` has succeeded, a decision to commit counts as acknowledged, whatever happens to the connection.

Two checks were too weak. Any gateway, link or database fault excused any client error; it must now be on that client's
path. Nothing checked that a restart keeps the digest index.

## Faults found

None lost a write or gave a false match. Compound 2131 broke P2, and mixed 114 named the wrong copies; the others broke recovery.

| Schedule | Observation | Cause |
|---|---|---|
| mixed 124, 211, 214 | The initial copy never ended | It followed the end of a table that grew faster than the copy advanced |
| mixed 106 | No verdict after one byte of a digest index was inverted | Pebble reported the corruption only in the background, and the index was not rebuilt |
| compound 6, 8 | All replicas resynchronized after a crash that lost no disk | Followers gave up on a position that a store had appended but did not yet serve |
| compound 46 | A node exited at every start | A damaged key in the topology cache read as another format version |
| mixed 114 | `mismatches` blamed the three intact copies for a repaired row | The repaired replica became primary a second later, and its verifier compared a checkpoint of the previous epoch again, with itself as the reference |
| mixed 8 | After a cutover, one gateway sent writes to a read-only server for ever | A link failure during the check of a standby made the driver dial it again, and the gateway took the last dial as the primary's address |
| storage 1, 3 | A coordinator member that started on a full disk panicked at every start, after it had discarded its data | Nothing checked the free space before etcd started |
| compound 2131 | A replica reported positions with 14 wrong rows, for 160 ms | Its disk was rewound to before its resync. The verifier ended the second resync with a match that the earlier disk had earned |

The same 224 schedules had all passed a few commits before seed 114 failed, so a seed does not reproduce a race.

In one of ten measurements, `verify` took 10.1 s after a coordinator member restarted; the median is 0.3 s. The logs of
passing runs are not kept, so the cause is unknown.

Compound 2131 needed an old disk from the two seconds before a resync, and came after more than 700 schedules without it.
With the cause known, a test of 18 s reproduces it every time.

## Peak load

The freight load sends a statement for each row, so the `peak` family adds one update of 38 rows to each transaction. It
records no WAL history: the checker would hold about 10 million changes for each copy. It checks client errors,
acknowledged writes and the final rows.

Only a replica's agent missed the 5 s goal. The primary's agent has the same hasher but reads the log, and takes 0.3 s.
On a replica at 300 transactions/s, `confirmed_flush_lsn` trailed by 1 to 2 s, and `restart_lsn` by 2 to 16 s in a
sawtooth: it moves only at a `running_xacts` record. That fits the spread of 3.2 to 7.6 s; no profile confirmed it.
`pg_log_standby_snapshot()` writes such a record, but only from PostgreSQL 16. On 15 it takes a checkpoint or a new
logical slot every few seconds on the user's server, to gain about 3 s once per restart. Neither was built at first;
[slot-restart.md](../decisions/slot-restart.md) continues from here.

## Full runs

| Commit | Schedules | Result |
|---|---|---|
| 8e103c8 | 234 | All passed |
| A later commit | 234 | 233 passed. Mixed 114 was the false alarm above, fixed by e264392 |
| 35ec28e | 234 | 232 passed, one did not finish, and mixed 8 failed |
| Successive builds, while apply, hashing, copy, gateway and cutover changed | 103 | 100 passed. Storage 2004 crashed `test_decoding`. Compound 2131 and 2137 broke P2 in the same way, fixed by a519a7c |
| ef27b2c | 203 | 201 passed, including mixed 8 and 114 and compound 2131 and 2137. Compound 5091 and 6004 failed a wrong check, described below, and their histories pass its replacement. Ten more were stopped unfinished, none older than 95 s |
| 5822e10 | 54 | All passed, as did 11 measurement runs |
| 5b3dc4e | 201 | All passed, with new seeds; none was stopped or repeated. They had 400 divergences, 364 resyncs, 57 cutovers aborted behind the fence and 51,896 writes with an old epoch. Each planted bug was detected by its first schedule |

Three schedules at once on 8 cores took about 170 s each, and two about 85 s, so two finish more. On 32 cores, eight at once finished
about 4 a minute on disk, with or without CPU affinity, and ten finished 6.5 a minute in memory. The first 26 schedules of 5b3dc4e
shared the machine with a peak run, at a load average of up to 515.

The history records DDL as a loss of state, which could excuse a needless resync or an unreported divergence. The 67 histories
of 5b3dc4e with DDL were therefore also checked without that excuse, and passed.

## Faults of the test itself

- It reported writes with a future epoch that committed while `start` was running. It had assumed that the fence exists
  as soon as `lagproof.position` does; the fence is installed table by table. Epochs are now checked from the first
  marker. No older epoch exists before it, so the check of P3 is as strict; a second model reviewed that.
- To time a fault it read the fence's sequence with `SELECT ... FROM`, which once returned no row, presumably during
  `ALTER SEQUENCE ... RESTART`. It now reads `lagproof.fence`. The product uses `pg_sequence_last_value`, which locks.
- A killed PostgreSQL server once refused to start, because the PID in its lock file had been reused within 1.2 s.
  The local cluster now removes the lock file of a server that it has seen end.
- PostgreSQL 18.6 crashed while the checker read its WAL (storage 2004), in `pg_decode_stream_abort` of `test_decoding`.
  It reproduces without lagproof: insert 400 rows, set a savepoint, insert 400 more, roll back, and decode with
  `logical_decoding_work_mem = 64kB`. The reader now sets 1 GB. `pgoutput` sends a stream abort for a transaction that it
  never streamed, which lagproof ignores.
- It reported any read through a read endpoint that saw the state `resync_required` (compound 5091, 6004). Both reads
  began 30 to 50 ms before the copy withdrew its position, which no gateway can foresee, and had the log's rows. Such a
  read now passes only if it is the first to see the withdrawal, at a position that the copy had reported, with the log's
  rows there. A second model reviewed that. The margin behind it is thin: the gateway's observation can be 100 ms old,
  and the shortest time seen from a withdrawal to the skipped gap was 122 ms. A comment in the gateway claimed a wait
  that did not exist; the applier now waits 500 ms before it skips the gap.
- It compared the source's final rows with every recorded disk of that site, including an unrelated database's.
- The check that a deleted digest index, storage damage or a position gap needs lost state could not fail. Those log entries
  name no shard, so every shard's checker skipped them; its unit test began after the log parser. It showed as a count
  of 0 alarms in the 201 schedules of 5b3dc4e, whose logs had been deleted by then. With alarms attributed to their agent's shard,
  48 new schedules had 123 alarms, each after lost state, and no violation.
- That check then reported two rebuilt indexes at c8e2fb3 (mixed 50343, compound 51342). In both the test had inverted a byte in a file of
  that index, and the node found the checksum error 1 to 2 s later, after the next match. The check had assumed that a match ends
  the effect of a fault. A first correction excused that node's next deletion. A second model confirmed that the product was right, and
  found the correction too loose after harmless damage. A deletion is now excused only by a corruption error that names the damaged file.
- It recorded a replica's WAL only from the server that survived a failover; see the next section.

## The WAL of a dead server

Twice in about 430 schedules (compound 51355 at ede7fd4, 51341 at 1665998), the checker reported a match at a checkpoint that a replica
"had not reached". Each checkpoint lay 28 to 77 changes beyond the promoted standby's WAL. Appliers do not wait for the standby, so we
suspected that the dead server had reached it, but its disk was gone.

| Option | Why not, or why |
|---|---|
| Excuse matches near a failover | Also excuses a guess |
| Pause the agent and read the server before the kill | Removes the case. Copies without a standby were recorded like this |
| Stream each slot to the checker during the run | The kill also cuts that stream short |
| Move the data directory aside, then recover and decode it on a private port after the run | Chosen, for every lost disk. No agent is paused any more |

Crash recovery finds every commit that was written. An asynchronous commit that was visible but still in the WAL buffers is missing, but
no hasher can have decoded it either, and the applier flushes before it commits. Recovery can also find a commit that was written and never
visible, such as one that waited for the standby. The lost commits therefore count only as follows:

| Check | Use of the commits that a standby lacked |
|---|---|
| P1, and the true log | None. An acknowledged write that only the dead primary has is lost |
| P2 | Each state must equal the true log. A deliberate corruption among them excuses nothing on the surviving disk, and only a read of exactly such a state |
| P3 | A client write needs the primary's state and epoch |
| P4 and P5, verdicts | An arrival at a checkpoint counts, if it precedes the verdict and has the log's rows |
| P5, cutover | None. The new primary must have the final checkpoint on its surviving disk, also if its promotion was lost |
| Recovery | A resync among them needs lost state |

A second model reviewed each check before and after with constructed histories and found none weaker; it added the check of a lost
promotion, and the exception for a read of a lost corruption, which had been a false report of P2.

To reproduce the case, the test kills the replica's standby, waits for a new match, and fails over. Pausing the standby would leave the
WAL in its socket buffer. Without the dead server's WAL, 3 of 3 runs gave the same P5 report. With it, 96 of 96 confirmed the match, and the
five planted bugs were still detected by their first schedule. The two original disks no longer exist, so for them this is an inference. The case did not
recur by itself in the 144 ordinary schedules of the first two rounds below, whose standbys lacked only 152 commits in all.

The `standby` family does the same at random, also to primaries and during cutovers. Its 108 schedules in those rounds had 1,765 matches that only lost
commits prove, and no false one. It found two faults of the product, and the `mixed` family a third. Each broke recovery:

| Schedule | Observation | Cause |
|---|---|---|
| standby 63007 | After a cutover, every repair of the old source failed | Its agent had created `lagproof.quarantine` once, without waiting for the standby, and a failover lost it. The table is now installed with `lagproof.position` |
| standby 70010 | A resync never ended, with no differing row listed | The verifier [localized from a base of the dead server's index](../decisions/mismatch-localization.md) |
| mixed 60031 | No quorum, and a coordinator member crashed at every start | It resumed from a [truncated etcd database](../decisions/coordinator.md) |

| Round | Schedules | Reports |
|---|---|---|
| The new record | 36 of each of the four families | 63007, 60031 |
| With the quarantine fix | 72 `standby`, 36 `compound` | 70010 |
| With all three fixes | 23 of each family | None |
| 4311640, with the reviewed checker | 60 of each family | None |
| 6096502 | 24 of each family, from seed 90000 | None |
| f80b8c9 | 24 of each family, from seed 100000 | None |

## A gateway that returned too late to be drained

In mixed 50370 at ede7fd4, a gateway was down when a cutover's preparation began, and served clients again 3 s before the pause. It had been skipped, so the fence
refused six writes. The preparation now probes the skipped gateways again at its end. One that starts later still is left to the fence.

| Commit | Schedules | Reports |
|---|---|---|
| 5b3dc4e | 249 | None |
| 233011c | 48 | None |
| c8e2fb3 | 216 | The two damaged indexes above |
| ede7fd4 | 216 | This gateway, and 51355 |

## Not covered

Power loss needs separate machines, and is part of the scale test. Damage to PostgreSQL's files and a corrupted primary
have their own tests, but are not in the schedules. No pause lasts longer than about 7 s. A run loses at most one
coordinator disk. Clock jumps are tested for PostgreSQL servers only: libfaketime does not affect Go programs.

## Details omitted from the manual

### Chaos test

`make chaos` checks all five promises on a [local cluster](../../docs/local-cluster.md) of two shards, under seeded faults. It
was written apart from the code under test, and uses only the binary and SQL. Four schedules run in `make test`.

| Part | Content |
|---|---|
| Node faults | SIGKILL, pause, an empty disk, an old disk, a full disk, a truncated or corrupt file, PostgreSQL failover, and an unrelated database at a lost one's address, on 15 and 18 |
| Link faults | Partition, silent stall in one or both directions, flapping, delay, low bandwidth |
| Schedules | `mixed`: one or two faults at a time through copy, streaming, repair and cutovers. `compound`: faults within a cutover's pause, and during the recovery from a lost disk or slot. `storage`: full disks, unrelated databases, a coordinator member with an old disk while another is down, and a lost quorum. `standby`: servers replaced by a standby that has been down for up to 3 s |
| Clients | Skewed load through two gateways; slow, large and prepared transactions with current, old and future epochs, to every copy; snapshot reads; DDL; deliberate corruption of replicas |
| Record | Every client's outcome, every read with its position, every verdict, and every transaction in every copy's WAL |

The checker decodes each copy's WAL with `test_decoding` and rebuilds the rows after every commit. The primaries'
transactions, in order, are the true log.

A fault that destroys a server's disk first moves it aside. After the run the test recovers that disk on a private port and
decodes it too. If a standby replaced the server, the commits that the standby lacked can prove a verdict, and must pass the
checks of P2, P3 and resyncs. They are not part of the true log: they keep no write for P1 and justify no cutover.

| Promise | Check | Planted bug that it detects |
|---|---|---|
| P1 | The log has each acknowledged write once and no refused write. A new primary starts with its predecessor's rows. Every copy ends with the log's rows. | Commits do not wait for the disk or the standby |
| P2 | Every state that a replica committed, and every snapshot read, equals the log at the reported position. | Rows commit before their position |
| P3 | Only a primary commits client writes, and only of its epoch. All shards have the same primaries, and none writes once another has moved on. | An open fence accepts older epochs |
| P4 | At a `match` every copy had the log's rows, and at a `mismatch` one did not. Every divergence is reported in time. | The verdict compares only row counts |
| P5 | Every copy reached the checkpoint before a `match` or a cutover. A refused cutover changes nothing. | Three copies of four make a match |
| Recovery | Once faults are removed, the cluster matches, accepts writes and cuts over within two minutes. It matches without a quorum, and with one log store down. No node crashes. A resync or a rebuilt digest index needs lost state, and a client error needs a fault on that client's own path. | |

```sh
make chaos CHAOS_SEED=1 CHAOS_COUNT=8   # of each family; a schedule takes about 90 s and 4 cores
bin/chaos run --pool-mode session       # by default, odd seeds use session mode and even ones transaction mode
make chaos-planted                      # builds each planted bug, and requires that it is detected
make chaos-measure chaos-peak           # the tables below
bin/chaos check DIRECTORY/history.json  # checks the saved history of a failed schedule again
```

The `storage` family mounts a tmpfs for each disk, so it needs root or unprivileged user namespaces.

A seed fixes the faults and the load, not their timing. A failed schedule keeps its timeline, history and logs. To use
several machines, copy `bin/lagproof` and `bin/chaos`, run `chaos run --seed N --count N --results FILE` on each, and
pipe the files to `chaos summarize`.

### Results

| Commit | Schedules | Failed | Faults | Cutovers | Acknowledged writes | Replica states | Matches |
|---|---|---|---|---|---|---|---|
| `4311640` | 240 | 0 | 3,731 | 1,274 | 3.4 million | 4.1 million | 78,236 |
| `f80b8c9` | 96 | 0 | 1,505 | 491 | 1.4 million | 1.6 million | 31,695 |

The two builds behave differently only in the coordinator. Their seeds start at 70000 and 100000 for `mixed`, and 1,000 higher for each of `compound`,
`storage` and `standby`. Each family ran a quarter of the schedules, two at once on each of twelve 8-core virtual machines. Every schedule that started is
counted. Of the matches, 1,166 are proved only by commits that a standby lacked. All five planted bugs were detected in the first build.

### Recovery times

`make chaos-measure` injects one fault at a time into a matching cluster, and removes it after 3 s; a failover lasts
until the new standby streams. These are 6 runs on 8-core AMD EPYC virtual machines, each with a whole cluster of two
small shards (a few MB) at 1,000 transactions/s, about 4,500 row changes/s. A rebuilt index, a resync and a new copy take
longer with more data. The full disks are 5 separate runs, with every disk in memory. Power loss is part of the [scale test](../../docs/scale-test.md).

Times are seconds, as median (maximum). The stall is the longest time without an acknowledgement at the primary site's
gateway, and includes the 3 s. The next match counts from the removal of the fault. That gateway has 20 client connections.

| Target | Fault | Client stall | Next match | Errors per run |
|---|---|---|---|---|
| Primary's agent and log store | SIGKILL | 0.0 (0.1) | 0.3 (0.4) | 0 |
| | Pause | 0.1 (0.1) | 0.2 (0.8) | 0 |
| | Corrupt or truncated file | 0.1 (0.1) | 0.8 (2.8) | 0 |
| | Old disk | 0.1 (0.1) | 0.4 (0.5) | 0 |
| | Empty disk | 0.1 (0.1) | 1.0 (1.4) | 0 |
| | Full disk | 0.0 (0.0) | 0.1 (0.1) | 0 |
| Primary's second log store | SIGKILL | 0.1 (0.1) | 0.2 (0.2) | 0 |
| | Full disk | 0.0 (0.0) | 0.1 (0.1) | 0 |
| Primary's PostgreSQL and node | SIGKILL | 3.8 (4.3) | 0.5 (1.1) | 9 |
| | Empty disk, restored from the standby | 6.1 (8.5) | 3.2 (4.5) | 9 |
| Primary's PostgreSQL | Failover that loses the slot | 2.1 (2.6) | 2.7 (3.0) | 8 |
| | Replaced by an unrelated database, then restored from the standby | 9.5 (12.1) | 4.4 (5.3) | 7 |
| | Full disk | 2.8 (3.1) | 0.1 (0.1) | 716 |
| Synchronous standby and its node | SIGKILL | 3.6 (3.7) | 0.3 (0.4) | 0 |
| The clients' gateway | SIGKILL | 3.4 (3.4) | 0.1 (0.3) | 20 |
| | Full disk | 0.0 (0.0) | 0.1 (0.1) | 0 |
| Another gateway | SIGKILL | 0.0 (0.1) | 0.1 (0.1) | 0 |
| Coordinator member | SIGKILL | 0.1 (0.1) | 0.5 (0.6) | 0 |
| | Empty disk | 0.0 (0.1) | 0.2 (0.3) | 0 |
| | Full disk | 0.0 (0.1) | 0.1 (0.2) | 0 |
| Replica's PostgreSQL and node | SIGKILL | 0.0 (0.1) | 0.7 (1.3) | 0 |
| | Pause | 0.1 (0.1) | 0.3 (0.6) | 0 |
| | Old disk | 0.1 (0.2) | 1.0 (1.8) | 0 |
| | Empty disk | 0.1 (0.2) | 4.4 (4.9) | 0 |
| | Full disk | 0.0 (0.0) | 1.0 (1.2) | 0 |
| Replica's PostgreSQL | Failover | 0.1 (0.1) | 0.1 (0.3) | 0 |
| Primary site's links | Partition | 0.1 (0.1) | 0.8 (1.0) | 0 |
| | Silent stall | 0.0 (0.1) | 0.5 (0.8) | 0 |
| A region's links | Partition | 0.1 (0.1) | 0.8 (1.0) | 0 |
| | One-way stall | 0.1 (0.1) | 0.2 (1.2) | 0 |
| | Flapping | 0.1 (0.1) | 0.7 (0.7) | 0 |

### Other tests of each guarantee

- P1: `TestMigrationUnderLoadKeepsEveryWriteThroughCutoverAndRollback`,
  `TestFailoversThatLoseTheSlotKeepEveryAcknowledgedWrite`, `TestPatroniFailoverWithPermanentSlotNeedsNoResync`.
- P2: `TestPgbenchRunsAcrossCutoverAndRollbackWithBalancedReplicas`.
- P3: `TestCutoverSurvivesFaultAtEachStep`, `TestCloseWaitsForOpenWritersAndRefusesLaterOnes`, and
  `TestEveryInterleavingIsSafeAndRecovers`, which explores the protocol's state machines exhaustively.
- P4: `TestRowChangedOnReplicaIsMismatchUntilRestored`, `TestScrubNamesEveryKindOfFileDamage`,
  `TestChangeWithoutRowEventsNeverMatches`, `TestCutoverWaitsForTheScrubOfARestartedTarget`, `make campaign`.
- P5: `TestLagAndPartitionDelayVerdictsWithoutAlarmOrRecopy`, `TestMismatchAtTheFinalPositionAbortsCutover`.
