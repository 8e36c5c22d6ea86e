# Apply without cliffs

## Problem

The applier found a unique violation by its error, rolled the batch back and bisected it. `test/workloadgen` generates
schemas and workloads from a seed, and showed what that costs: on separate hosts, 084bbd8 drained six of ten seeds at
0.14 to 0.51 times the speed of a subscription. Every ratio below is one run of `BenchmarkWorkload`. Identical replicas
on different hosts differed by up to a factor of two in one run, so only large differences mean anything.

## Options

| Option | Result |
|---|---|
| Delete and insert every row whose index inputs change | Not built. The log lacks old values, and between batches an early insert still meets a value that is not released yet. |
| Ask the server for a fingerprint of each index entry before and after the batch, and order only the rows that depend on each other | Chosen. Billing 0.17x to 4.3x, queues 0.63x to 2.3x, seed 1 0.14x to 6.7x. The same commit coalesces key changes and pipelines prepares, so their gains are not known apart. |
| Delete and insert contested rows with unchanged TOAST values, through `RETURNING` (ca59e00) | Seed 3 stayed at 0.80x: it rewrote 19 KB for each exchanged row, on the serial path. |
| Write those rows in log order, through the log's own intermediate values (bede964) | Chosen. Seed 3 0.80x to 2.8x, seed 4 0.79x to 1.9x. |
| Batches of 40,000 changes and 16 MiB instead of 10,000 and 4 MiB | Within the noise: seed 5 1.07x to 1.34x, 12 1.9x to 2.2x, 16 1.9x to 2.1x, 23 1.3x to 1.2x, queues 3.1x to 2.8x. Kept, because it divides the statements per change. |
| Order the rows of an exclusion constraint by whole entries, and by equality columns only after a first conflict | Chosen, because a constraint without an equality column made all its rows serial (seeds 12 and 23). Not measured by itself. |

Two wrong guesses: 16 bits for the other columns of an exclusion constraint seemed enough, but seed 3 met a violation that a
collision would explain, so there are 28. And the worst ratios of the first search looked like apply, while the hosts were idle: after a long
block, the log's stream was silent for 3 to 7 s until its idle timeout. Reading ahead replaced that path.

## Searches

| Seeds | Worst | Median | At 2x or more |
|---|---|---|---|
| 1 to 30, before reading ahead | 0.80x | 2.7x | 20 of 30 |
| 31 to 62 | 0.77x | 3.1x | 28 of 32 |

## What remains

| Miss | Observation | Limit |
|---|---|---|
| Queues, and skewed seeds | About two of eight backends are active; the others wait for an earlier commit. | A key of the previous batch is written after that commits, on one connection. By arithmetic that is about 40% of the writes of queues, which bounds it at 2.5 backends. |
| Events | The replica's walsender uses 92 to 100% of a core. | One walsender decodes about 250,000 changes/s on these hosts. |
| Seeds 55 (0.77x) and 36 (1.04x): 1,600 and 1,400 tables with a unique index | In seed 55 the backends use seven cores for 3 s, and then the agent uses three to four. See [many-tables.md](many-tables.md) for the profile and the changes since. | Each of eight sessions prepares several statements for each table, and a statement carries a few rows. |
