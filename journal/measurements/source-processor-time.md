# The source's processor time on application workloads

`BenchmarkSourceProcessorTime` alternates between a migrating source and an equal one without lagproof. The goal is 1.1 times.
These runs had both clusters on three cores of a machine at a load average of 50 to 90. The replicas then evict the migrating
source's caches, and only its, so the figures are upper bounds.

| Workload | Scale | Ratio: median (range of three rounds) |
|---|---|---|
| One-row updates | 0.05 | 1.36 (1.18 to 1.56) |
| Generated billing | 0.05 | 1.29 (1.21 to 1.30) |
| Order entry, like TPC-C | 0.05 | 1.33 (1.29 to 1.52) |
| Order entry | 0.3 | 1.35; in another run 1.21 (1.05 to 1.32) |

In the last run a round cost 14.4 s without lagproof, or 1.2 ms a transaction. The walsender of the capture added 1.0 s (7%), and
the agent's other sessions about 0.1 s. The rest was in the application's backends.

By arithmetic, the goal is out of reach for this workload while the trigger stays enabled. It has 13.7 write statements in a
transaction, so an empty PL/pgSQL trigger of 4 µs costs 4.6% and the fence's 6 µs cost 7%, besides the capture's 7%. Short rounds
exaggerate the fence: each begins with up to 2 s in which every direct write is recorded
([fence-shortcut.md](../decisions/fence-shortcut.md)).

The only version of go-tpc that the Go module proxy served has no PostgreSQL driver, so the workload is a set of pgbench scripts.

## One-row transactions on an idle machine

Three alternating runs on 32 cores with 64 direct clients gave 1.24 times (1.20 to 1.25), against 2.76 at 63c854af. The goal of 1.2 is
missed. Those runs were not profiled. The parts below are estimated from `BenchmarkUpdateTransaction`, and the last is what remains.

| Part | Percent of the transaction |
|---|---|
| PL/pgSQL's call of an enabled trigger, even an empty one | 8 |
| The shortcut's tests of the epoch and of `synchronous_commit` | 4 |
| The first 1 to 2 s of each 16 s run, in which every direct write is recorded; a steady load does not have this | 2 to 4 |
| The one session of 64 that keeps recording | 0.5 |
| Capture and the agent's other queries | 7 to 10 |
