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
