# The vote with 2,300 sequences

The tester of the cutover fixes, a model, saw the vote exceed `cutover.max_pause` of 2 s with 2,300 sequences and 300 tables. It is no regression, and no
round trip is repeated. The vote's first statement waits for the fence row, which the one call of `lagproof.stop_sequences` holds while it
[alters each sequence](../decisions/stopping-sequences.md).

| Build, on 32 cores at a load average of 125 to 150 | Pause, s | Wait for the fence row, s |
|---|---|---|
| fe3df62 | 3.2, 6.0, 1.8 | 2.8, 5.6, 1.5 |
| This one | 2.1, 2.3, 1.9 | 1.7, 1.9, 1.6 |

That is at least 0.7 ms for each sequence under such load. Each cutover succeeded with `--max-pause 15s`. Nothing was changed.

## 5,000 sequences

They still abort every default attempt. For each sequence, on PostgreSQL 15 with the event triggers:

| Work | µs |
|---|---|
| `stop_sequences`: two `ALTER SEQUENCE` and an insert | 460 to 485 |
| Of that, the statement that only takes the lock | 175 to 195 |
| The cheapest lock, `ALTER SEQUENCE ... OWNER TO` its owner, which also waits for readers | 100 to 135 |
| Reading its state as `LoadSequences` does, and through `pg_sequence_last_value` | 15 to 17, and 3 |
| `pg_sequence_last_value` and `setval` | 8 |
| Resuming it after an abort | 250 to 280 |

| Option | Result |
|---|---|
| Divide them among up to 16 sessions (178a66b4, removed) | The step took 2.4, 1.24 and 1.29 s on 1, 4 and 16 sessions, on three cores, for 2.4, 3.3 and 3.6 s of processor time. With the whole cluster on those cores, 5,000 still aborted, and 2,000 paused for 1.3 s against 1.2 s at 63c854af. It was not run on more cores, where it should need about 0.3 s. |
| Exhaust them with `setval` and no lock, and narrow them after the decision | Not built. A `nextval` between the read and the `setval` would go unnoticed, and both primaries would return that value. |
| The same under the cheapest lock | Not built. It would take about 110 µs and make an abort cheap, but the states must commit first, and a client's `setval` would succeed until the narrowing. |
| Stop idle ones in an open transaction before the pause | Not built. One client that uses such a sequence would block the hold. |
