# What limits a backlog of one-row transactions

The goal is 360,000 verified transactions/s from 3 million in undecoded WAL, with one replica on 32 otherwise idle cores. The first 1.5 GB of
that WAL are mostly full-page images. Each row below is one run, with processor time sampled by process and the stages' own accounting. Some hosts
were visibly slower than others, so differences under 10% mean nothing.

| Code | Transactions/s | What the timeline showed |
|---|---|---|
| c87e03fc | 254,000, 235,000 and 196,000 | The log was ahead of the applier from the fourth second on. |
| Growing stretches | 228,000, 219,000 and 217,000 | The log advanced 200,000/s for 6 s and then jumped: later stretches were finished and waited for a long first one. That is the 11% that was lost. |
| Slower growth | 237,000, 212,000 and 205,000 | Six busy walsenders still supplied 200,000/s, at 13 µs a transaction. |
| An SQL call for each stretch, and read-ahead in the applier | 182,000 | The read-ahead opened 100 sessions on tables in memory, and raised the backends' time from 35 to 58 s. |
| The same with 14 apply connections | 260,000 | The log was complete at 7.5 s, the replica at 10 s and the verdict at 11.6 s. |
| The three changes below (eeefdfa4) | 313,000 on a quiet host and 252,000 on a busy one | No timeline was taken. A third run, on the busiest host, reached its timeout of 135 s. |

To find the replica's own limit, these runs start from a log that is already decoded. They are no result.

| Variant | Transactions/s | Applied after | Verdict after |
|---|---|---|---|
| 8 connections | 279,000 | 9.5 s | 10.8 s |
| 14 connections | 307,000 | 7.0 s | 9.8 s |
| 8 connections, no soft memory limit | 244,000 | 11.0 s | 12.3 s |
| 8 connections, `GOMAXPROCS=8` | 283,000 | 9.5 s | 10.6 s |

Three changes followed from these runs, and only the last row of the first table includes them: [positioning in one pass](../decisions/capture-readers.md), 16 apply
connections, and [resolving the index's batches beside the feed](../decisions/index-concurrency.md).

## Wrong guesses

- **The agents' garbage collection.** It is a fifth of their processor time near the soft limit, but lifting the limit gained nothing.
- **Small batches that occupy a connection behind a large one.** Only 3.5 of 8 backends were busy. A rule that starts a batch only at three quarters
  of the size of the running ones gave 77,000 and 92,000 changes/s against 86,000 and 91,000, on a table whose rows sleep for 40 µs. It was not kept.
- **A serial goroutine of the applier.** By a profile each needs under 0.8 µs a change.

## What stands in the way

The goal allows 8.3 s.

| Part | Cost |
|---|---|
| The start | About 1 s until the first rows are applied, and the next 3 s supply a third of the rate because of the full-page images. |
| Apply | 11 to 12 µs of a backend for each row. It reached 480,000/s on 14 connections. On one slow host the WAL's insert and write locks then took 23 s. |
| The target's standby | Its replay filled one core at 480,000/s. |
| The replica's own feed | One walsender decodes 200,000 rows/s there. Further readers start only once it is behind, which added 1.3 to 2.8 s after the last commit. |

So the plateau is above the goal, and a drain of 3 million is not. Decoding the replica's WAL on several readers from the moment that the applier
is behind would remove most of the last row.
