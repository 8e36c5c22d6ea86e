# The scale test

## The runner

Options: a driver that reaches hosts by SSH; an agent on each host that takes commands; or no remote execution at all.
We chose the last. `scale host` is idempotent and runs on each host, and the steps use only SQL and the command line.
The price is that the operator must inject each fault while the right step waits for it, and that went wrong once (below).

Thirty seconds of lag are made by locking `lagproof.position` at one site, because a link with that delay cannot carry
the load. Copies are compared by an MD5 sum that each server computes; the row-by-row oracle would have pulled 1.2 TB.

## 262 nodes on one machine

43 shards, 3,000 changes/s, on a busy 32-core machine, against 22 nodes:

| | 22 nodes | 262 nodes |
|---|---|---|
| Idle CPU per node, scrub included | 2.1% of a core | 2.0% |
| Memory per node | 74 MiB | 74 MiB |
| `status` | 0.09 s | 1.1 s |
| Longest client latency at cutover | 158 ms | 1,036 ms |

Nothing grew faster than the node count.

## Rehearsal: 10 shards, 28 machines, 24,000 changes/s

| Finding | Change |
|---|---|
| Filling the source took 4.5 minutes, at 594 MD5 calls per document. | Documents are cut from a random pool and TOAST uses lz4. Setup went from about 7 to 4.7 minutes, less than we expected. |
| Repair of 1.5 million rows over 60 ms ran at 4,100 rows/s, with no visible progress. | Batches are sized by write time, and `status` counts the rows left. The full run repaired 192,400 rows within 38 s of the first damage. |
| Cutover committed after 207 ms, but one client waited 1,483 ms, and p99 stayed near 930 ms for a minute. | The hot shard needs 815 transactions/s x 35 ms = 29 of the 32 pooled connections once its primary is remote, so its queue barely drained. The full run uses 64. Gateways also open more connections beforehand; that gain was not measured alone. |
| Before `start`, nodes filled PostgreSQL's log with errors about the missing schema. | Reported to each component. |
| The timeline showed a fresh match while three shards had none, because a wiped agent reports an age of zero. | The monitor remembers each shard's last match. |

Power loss of a primary, its standby, a target and a coordinator at once: longest stall 20 s, match after 18 s. Permanent
loss of a primary host: longest stall 15 s, match 181 s after the promotion. All 3,669,932 acknowledged transactions were
at every site.

## Full run

One run; the figures are in docs/benchmarks.md. The nodes ran e4571a7 and the gateways 3acbf03, so later fixes were not in it.

- The copy was bound by the CPUs of the 4-core hosts, which also encrypt their network traffic. The host that lost power
  during the copy held back the relay of its three shards; the other 61 were done earlier.
- The source's longest commit reached 3.5 s during the isolation, when only capture, hashing and the scrub ran. We did not
  find the cause. Stalls of that size also blur the comparison of p99 during repair.
- A replica host disappeared unplanned just before the power loss. Verification correctly stayed pending, so the `outage` step
  never ended, and the time from the power loss to the next match was not measured.
- We destroyed a primary's host without noticing that, so the step that promotes standbys was not running.
- The replacement host found no promoted peer and built a new, unrelated primary at the old address. That bug of the runner
  exposed one in the product: **the gateway sent clients to that database, which acknowledged their writes.** We then wiped
  the host and promoted the standbys. The final check found 143,009 acknowledged transactions missing on those three shards:
  about 47,670 each, which is their rate times the 234 s from the destruction to the promotion. The attribution rests on that
  arithmetic; we did not list the identifiers. The log and the replicas were never fed from the wrong database.
- Wrong guess: the first errors were failed logins, and we concluded that no write had been accepted there. Only the check of
  acknowledged writes showed otherwise. Every copy matched throughout, as it should: the writes were in none of them.
- The gateway now refuses a primary without the fence while a migration runs (35ec28e), with a test that fails without the fix.
  The scenario has not been repeated since.
- The check reports only its first failing copy. Five client hosts (40 shards, 19,013,834 transactions, among them two of the three
  shards that lost power) passed. On the other three the failure hides the result of their other 21 shards.
- Cutover: the fences were closed after 398 ms, the commit came at 811 ms and the last shard opened at 2,263 ms. Each step waits
  for the slowest of 64 synchronous commits, and commits of several hundred milliseconds occur on these hosts with no cutover.
  We infer that this is the limit; it was not profiled.

The intervals of the isolation, the power loss and the lost hosts in the table and the plot were set from the times of the faults,
not from the steps' own records.

## Second rehearsal: 9 shards on 1-core hosts

This rehearsal used about a third of the machines of the full run, so it also had to show how few cores suffice.

| Finding | Change |
|---|---|
| Wrong guess: one core per shard carries 2,000 changes/s. Sources were 75-100% busy and four standbys saturated one core; the network tunnel cost as much as PostgreSQL. Transactions stayed open over 2 s, so cutover was rightly refused. Replicas needed 0.15 cores. | Half the rate here. The larger run has twice the changes per transaction, and few cores for replicas. |
| After a host was destroyed, capture resumed only when its replacement started, 34 s after the promotion. Each connection first waited for `connect_timeout` at the silent first host. | Nodes connect first to the host that was last the primary (b4dc708), and gateways watch the standbys. |
| Cutover paused for under 300 ms, but clients waited 2 s: 64 cold backends shared one core. | Sessions are warmed beforehand, and the backlog goes to few of them first. |
| `throughput` timed out in its last measurement and printed nothing. | It logs each one. |

The runner now times a step from its fault, reports every failing copy, and times each shard's drain.

## Second large run: 65 shards, 14 GB, 270 cores

Its purpose was to repeat the loss of hosts and the cutover at the full rate and node count. No acknowledged write was lost.

- Wrong guess: doubling the transaction size is free. It doubled the time that hot rows stay locked, and the hot shard formed
  a queue (one client waited 17 s before `start`). The step `copy` timed out after 170 s on the resulting blocker, although every
  shard had matched at about 95 s. We restarted that client host with five scans a transaction and a hot factor of 3. Both of its
  loads passed the check of acknowledged writes. Its new rate is why the total fell from 127,000 to 125,000 changes/s.
- Cutover, as the slowest shard: hold 32 ms, close 62 ms, match 697 ms, commit 36 ms; the gateways' queues then took up to 2,526 ms to empty.
  The rollback had a match of 78 ms and queues of 1,226 ms. In contrast to the first run, whose last shard opened at 2,263 ms, the pause was 1,010 and 602 ms, but the longest
  client latency did not fall, on hosts with a quarter fewer cores per primary and under half per replica.
- The subtree was repaired in 5 s, so its p99 rests on six one-second samples; that of the step `lag`, with almost no repair, was as high.
- The standbys' files were not on the disk that drops unsynced writes, so for them the power loss was a SIGKILL. No replica host was destroyed.
- The first run's scaling figure, 25% of linear, compared one shard on four cores with three shards on four cores, and a backlog of 3 s
  with the fixed cost of three commands. Each pair now keeps the cores per shard equal. The pair of 1 and 8 shards ran separately, at 01c7a87.
  Its shards took 10 to 20 s for the same backlog, which is the spread of the machines' speeds.

## Adoption, upgrade and promotion

| Question | Options | Choice |
|---|---|---|
| The seed | A base backup; the source's script, run again at the seeded site | The script, made deterministic. It runs while the source fills, so it adds no time. It does not exercise a fork position. |
| The load | `workloadgen`; more shapes in the freight load | Freight. Its transactions do not depend on the outcome of earlier ones, which faults leave unknown, and each can be found afterwards. |
| Which transactions a promotion may lose | Read the log; compare clocks; probe positions | Probes. The log is the product's own account, and a probe every 100 ms would disturb the run. Counting changes from a probe every 2 s leaves only markers and overlapping transactions undecided. |
| The host that is lost | With its agent; without | Both in one step, because only the first waits for a new machine. |

Every step passed on one machine with 4 shards, 1,500 changes/s, SIGKILL for a power loss, and two network namespaces without
delay. Of 56,177 acknowledged transactions, the 1,033 after the promotion's positions were missing, and no other.

| Finding | Change |
|---|---|
| After an isolation the backlog was proven in 6 s, but cutover was permitted only after 38 to 40 s, in three runs. The comparison of settings sleeps for 20 times its own duration, which included the wait for the unreachable primary. | A failed comparison is repeated after at most 5 s. In the next run, cutover was permitted after 6 s. |
| `gateway_backlog` was 0 to 19 ms in session mode, whose queue empties at the release whatever the server then does. | It lasts until the queued transactions have ended. |
| A gateway without clients behind a link of 2 s refused every attempt, because its trial login timed out. | That timeout no longer blocks a cutover. A refused login still does. |

### Latency on one machine

One run with 4 shards at the full run's rate and connections for each (11,000 changes/s, 806 sessions), on 32 shared cores and tmpfs.

- Four switches had a longest latency of 176 to 405 ms. The gateway's pause was 139 to 171 ms, and the queued transactions
  ended 81 to 128 ms later. Over each step, 2.0 to 3.1 statements were running on a processor, against 0.5 without a fault, and at most
  0.2 waited for a row lock. So our guess of row-lock queues has no support here. The 4.9 s did not reproduce; that run had one core for each primary, and transaction mode.
- During repair the p99 rose from 5.2 to 19.3 ms, and that of the repaired shard from 6.9 to 20.6 ms. The wait events did not change,
  and none was a lock. The machine went from 38% to 61% busy, but it also ran the replica and unrelated work. The cause is not established.

## Rehearsals of the whole scenario on separate machines

The first had 30 machines and six shards of the full size (f1d65a3, then builds with the fixes). The second had four small shards (21f027c).

| Finding | Change |
|---|---|
| After a cutover the hot shard never left its queues for row locks. The guess that one machine had not supported was right. | A limit after the pause; see cutover-backlog.md. |
| After `promote`, three of six shards acknowledged nothing, because their statements waited on destroyed hosts. | The gateway closes its connections to a lost site. |
| Standbys with a third of a primary's cores were saturated once promoted, and `failover` ended only after we reduced the load. | The standbys of `lost_hosts` have a primary's cores. |
| Repair raised the p99 from 21 to 57 ms in one run, with about 30% steal on the client host, and lowered it to 17 ms in the next. The primary's agent went from 0.75 to 1.44 cores, of which 38% wrote the ledger and 11% ran the repair. | None. The ledger is the part to make cheaper. |
| After a simulated power loss, the killed postmaster's lock file stopped the restart. | The operator removes it; a reboot would have freed its process ID. |

## The whole scenario at 204 GB

One run at 63e7369, 44 minutes and 478 core-hours; docs/benchmarks.md has the figures. Every step ran in order and passed its checks, and no
load was changed or restarted. Two later fixes were not in it: d7d9c13, for `finish`, and e1add49. Without the second, logging a restart point
failed every 2 s, which slows a reconnection of capture. We do not know what that added to the times of the faults.

- The "new binary" of `upgrade` differed only in its version string. The first rehearsal upgraded from f1d65a3 to a later build.
- Heal: 1.56 million changes/s in all. The hot shard, with eight cores per replica, took 20 s. The three slowest shards (46 to 48 s) share their hosts,
  and the fourth slowest took 39 s.
- Failover with a surviving agent: the new log generation began 7 s after the promotion, the first repair ended at 29 s, and further rounds followed.
  With a lost agent, the replacement started at 49 s, and its first repair ended 102 s later, which is 3.2 GB at `pacing.min_rate`. Rounds of repair took another 70 s.
- Cutover, as the slowest shard or gateway of four switches: hold 127 to 286 ms, close 174 to 235, match 122 to 198, commit 33 to 39, open 501 to 634.
  The median shard opened in 76 to 155 ms. From 8 to 31 of the 65 shards had a transaction of over 1 s.
- Repair: we could not separate its effect on all clients from the noise. In the worst run, the slowest shard had 47% steal and was not the repaired one.
  The second and third runs had a remote primary, which adds 30 ms to both sides of the ratio and so flatters it.
- After the first rollback we added repetitions. A machine with three standbys then disappeared, cause unknown. The second rollback was rightly refused twice, until
  the runner's timeout, and passed after the replacement. The cutover between those two changed nothing, because the primary was still there. We left all three out of the latency figures.
- Not run: `throughput`, and the loss of the hot shard's primary. The power loss hit one shard, because only a single shard fits on the disk that drops unsynced writes.

## Rehearsal with a network namespace for each host

Seven steps had not run since the redesigns of the copy, capture and the gateway. Each host had its own network namespace, so that a partition or a destroyed host is silent,
as on separate machines; there was no link delay. With three shards and 200 changes/s, all 17 steps passed without a change to their checks.

| Finding | Change |
|---|---|
| After the loss of a primary's host, a surviving agent needed 21.5 s for the next match, although the new log generation began after 1 s. The agent closes its sockets to a deposed server. pgx then tries for 15 s to send that host a cancel request, and the pool keeps each slot until then, so no marker was emitted. Tests on one machine kill the server, whose port then refuses at once. | The deposal aborts those dials. |
| The pause of regional reads equalled the step's duration, also for a shard that had no fault. The reader had `sslmode=disable`, which a gateway refuses from another host, and it ignored errors. The four-shard run had the same equality three times, and we had published it. | The reader uses TLS and reads the affected shards. The step fails if one does not answer. |
| In two earlier runs a step waited in silence for one lost or slow host. | Each step logs the silent hosts, late copies and blockers every 30 s, and has a timeout. |
| A replacement host created a new primary if one connection to its peer failed. | With `-rerun` it always waits for the peer. |

Two more rehearsals had four shards on 14 cores. The first had the scenario's rate and sessions for each shard, which saturated those cores at times.

| Finding | Change |
|---|---|
| With the fix above, the shard whose agent survived matched after 10.8 and 6.8 s, and regional reads paused for 4.3 and 1.4 s. While a host is silent each `status` takes 3 s, so the runner cannot measure less than about 6 s. | None |
| A new precondition of `compare`, that `status` counts no client, held while the load still ran, and the checksums differed. After a promotion, `status` omits the gateways of the lost site although they serve clients. | The runner reads each gateway's metric. |
| On the saturated cores the hot shard fell into [its queue for row locks](../decisions/cutover-backlog.md) twice, and its open transactions blocked a cutover for 40 s after the heal. | None. The plan has a hot factor of 3, on a host of its own. |
| A row lock on `lagproof.position` appears as the bottleneck `apply:error`, because the applier's lock timeout is retried as an error. | None |

We expected the adoption of the hot shard to be slow across 80 ms. With its 3.2 million narrow rows, about 100,000 stale ones, 5,400 changes/s and few documents, a cutover was permitted after 36 s.

## Details omitted from the manual

### Scale test

The load has Zipf keys, 19 KB rows, changes of primary keys and a partitioned table. In 2% of its transactions, two rows
exchange a unique value. The plan's `seeded_site` starts with the source's initial rows.

| Step | You | It requires | Goal |
|---|---|---|---|
| `ready` | | Every database and standby is up. | |
| `steady` | | Nothing; it marks 30 s as a reference for latency. | |
| `copy` | Kill nodes meanwhile. | Cutover becomes permitted, and `seeded_site` is adopted without a copy. | A crash loses only open chunks. |
| `lag` | | With `cloud-b` 30 s behind, exactly the rows corrupted there are reported. | |
| `isolation` | Cut the source site off, and later restore the links. | `verify` and `cutover` exit with status 3. | |
| `heal` | | A match, with every copy streaming throughout. | 45 s |
| `subtree` | | A whole corrupted subtree is reported and repaired, repeatedly for at least 15 s. | Client p99 within 10% of `steady` |
| `outage` | Cut the power of database hosts, a source primary among them, then run `scale host` there. | A match. | |
| `failover` | Destroy the plan's `lost_hosts`, then run `scale host` on their replacements. | A match after it has promoted the standbys. | 30 s |
| `upgrade` | On one host after another, put `upgraded_version` in `PATH` and send SIGHUP to `scale host`. | No mismatch and no gap in a log. | |
| `cutover`, `rollback` | | The switch, a refusal of the old epoch by every copy, and a match. The report also requires no client error. | Longest latency under 1 s |
| `promote` | Cut the source site off for at least 4 s, then destroy it except for the client hosts. | `cloud-a` is writable and verified at the positions of the preview. | 10 s |
| `compare` | Stop the load first. | Equal full-scan checksums at every surviving site. | |
| `throughput` | Stop the load first. | A match after an equal backlog on 1, 8 and 64 shards. | |

A missed goal is recorded, and the next step runs. A failure ends `scale run`. Repeat that step alone, with `scale -rerun run STEP`
if its fault has already happened.

After `promote`, each client host requires that the missing transactions are those after the reported positions. It reads
`lagproof.write_position` every 2 s, and counts the acknowledged row changes from there. That bound leaves out lagproof's
markers and the transactions that overlap such a read.

The report names the slowest shard of each step. To explain a latency, it shows the application's wait events, the use of the
processors, and the duration of each part of a cutover.
