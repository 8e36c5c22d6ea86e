# The soak test

The question: do memory, disk use and lag stay flat at a constant rate, across checkpoints, autovacuum and a wraparound of transaction IDs?

One run of `BenchmarkSoak` at f005da61, for 55 minutes instead of two hours. It had eight cores of a virtual machine whose disk and other cores ran other tests, and
PostgreSQL 15. One shard had four sites and two synchronous standbys. The open-loop load was 20,000 changes/s on two tables of 300,000 rows: updates, and deletes with inserts of new keys.
Every primary began shortly before a wraparound. `max_wal_size` was 640 MB and `log.max_size` 512 MiB.

**The run failed its check, because the source's tables grew. The cause was in the test.** lagproof's memory, its lag and its disk use were flat, except for the ledger.
After 66 million changes, every site had passed its wraparound and no node had restarted. The scrub and the verdict found no mismatch, and the oracle found all copies equal.

| Median of samples 10 s apart | First quarter | Second | Third | Fourth | Maximum |
|---|---|---|---|---|---|
| Lag, median of each 10 s | 0.22 s | 0.21 | 0.20 | 0.21 | 4.3 s for one sample, in the third minute |
| The source's agent and log store, resident | 640 MiB | 636 | 635 | 630 | 673 |
| The target's agent | 647 MiB | 642 | 642 | 642 | 678 |
| The log's mirror | 120 MiB | 118 | 116 | 116 | 137 |
| Private memory of lagproof's backends on the target | 248 MiB | 237 | 235 | 234 | 269 |
| File descriptors of the source's agent | 141 | 127 | 126 | 126 | 198 |
| Log | 143 MiB | 143 | 144 | 144 | 162 |
| The target's retained log | 247 MiB | 249 | 249 | 250 | 257 |
| The source's digest index | 50 MiB | 53 | 50 | 52 | 107 |
| The source's WAL | 672 MiB | 656 | 656 | 656 | 704 |
| lagproof's tables on the source | 1.0 MiB | 1.3 | 1.3 | 1.4 | 1.5 |
| **Ledger** | 1.5 MiB | 4.4 | 7.3 | 10.2 | 11.6 |
| The application's tables on the target | 163 MiB | 183 | 187 | 187 | 188 |
| **The same on the source** | 151 MiB | 176 | 180 | **283** | 334 |

## The source's tables

They were constant until 2,150 s, and then grew by 8 MiB a minute. The test moves the next transaction ID with `pg_resetwal`, and had corrected `relfrozenxid` only in the application's
database. Each autovacuum of `template1` therefore failed. Two million transactions after the wraparound, which is the test's `autovacuum_freeze_max_age`, that database became
the launcher's first choice: the errors in the server's log rose from one a minute to six in the same minute as the growth began. We infer that no worker then reached the application's database.
The replicas commit too few transactions to reach that age, and stayed flat.

The test now freezes every database. In a run of 45 s at 500 changes/s, all four then had a valid `datfrozenxid` and the server logged no error. That does not reach the freeze age, and the long run has not been repeated.

## Limits of this result

- The ledger grows by 3.6 KB a second, or 310 MB a day, with one verdict a second. `verify.history_retention` should stop that after 72 hours, at about 0.9 GB a shard. This run cannot show it, and the
  growth was within the check's allowance of 16 MiB.
- The source served the rate on average, but not always on schedule: `pgbench` was 9 s behind in the mean and 63 s at most. The test does not record when or why.
- The gateways had no clients.
