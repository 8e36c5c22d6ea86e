# The vote with 2,300 sequences

The tester of the cutover fixes, a model, saw the vote exceed `cutover.max_pause` of 2 s with 2,300 sequences and 300 tables. It is no regression, and no
round trip is repeated. The vote's first statement waits for the fence row, which the one call of `lagproof.stop_sequences` holds while it
[alters each sequence](stopping-sequences.md).

| Build, on 32 cores at a load average of 125 to 150 | Pause, s | Wait for the fence row, s |
|---|---|---|
| fe3df62 | 3.2, 6.0, 1.8 | 2.8, 5.6, 1.5 |
| This one | 2.1, 2.3, 1.9 | 1.7, 1.9, 1.6 |

That is at least 0.7 ms for each sequence under such load. Each cutover succeeded with `--max-pause 15s`. Nothing was changed.
