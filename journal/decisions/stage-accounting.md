# Stage accounting

**Problem.** At 63c854af nothing said where a stage's time went. `status` advised checking the link for a table lock, and
benchmarks needed profiles of each process.

| Option | Result |
|---|---|
| Sample each goroutine's declared state | Not built. The sampler runs when a processor is free, so it misses busy periods. |
| Read the clock at each change of state | Chosen. 46 ns a change and 308 ns a worker (`go test -bench . ./internal/platform/stage`), once for each batch or blocking call. |
| Mark waits automatically in the RPC client and a pgx tracer | Not built. Background goroutines inherit a context, and would overwrite the state of its worker. |
| Sample backends from `pg_stat_activity` | 44 to 50 ms a read at 9,000 connections, whatever its `WHERE`. |
| Sample `pg_stat_get_activity(pid)` for registered PIDs | Chosen. 1.5 ms plus 0.12 ms a PID at 9,000 connections. The interval is 200 times the server's time for a sample, and at least 100 ms. |

**Cost.** One shard at 4,000 one-row transactions/s, on three shared processors, for 30 s:

| Part | Share of one processor |
|---|---|
| Changes of state, on a replica's agent and on the primary's | 0.03% and 0.10% (1 and 3 profile samples) |
| All accounting in an agent, with the sampler | 0.17% |
| The sampler's backend | 0.24% |

The sampler's cost does not depend on the load. It is therefore 1.4 to 3% of these nearly idle agents, and below 1% of one that
uses a fifth of a processor. It was not measured at the peak rate.

**Wrong guess.** The backends' samples were expected to explain all of `wait_database`. On an overloaded host they explained
1.3 s of the applier's 4.8 s. The rest is probably spent in run queues, between short statements.
