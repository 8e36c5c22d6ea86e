# The time left of a copy

**Problem.** The first estimates at 63c854af were up to a hundred times too long. With the new pipeline, the mean rate was too
short when a compressible table finished first.

Two tables, one narrow and compressible and one of random documents, on three shared processors. Each cell is the estimate's
worst factor from a tenth of the bytes until 5 s before the end, in one run with a sample every 1 to 3 s:

| Estimate | 4 MB/s link | `copy.rate` of 8 MB/s | Limited by processors |
|---|---|---|---|
| Mean rate | 2.3, too short | 1.0 | 2.3, too long |
| Geometric mean of that and the slowest table's own rate (b532d639) | 1.2 | 2.6, too long | 2.2, too long |
| Each table's bytes weighted by its chunks' time (chosen) | 1.5, too short | 1.1 | 2.2, too long |

The goal of 1.5 is missed when the processors limit. The source builds its digest index during the first seconds of these
copies of 12 to 20 s, and the copy is faster after that. A table that has not begun is assumed to have the mean cost, so a
schema whose late tables differ from its early ones misses the goal too. The index builds have no estimate.
