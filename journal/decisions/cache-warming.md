# Warming the target's cache

After a cutover, the new primary's shared buffers held what the scrub had read last. Its rows are in other pages than the primary's, so the list of
the primary's buffers cannot be replayed.

| Option | Verdict |
|---|---|
| Map a page number in proportion to the two sizes | Not built. Bloat on the primary shifts it by more than a hot range is long. |
| Read whole relations by their share of hits | Used only where at least half is cached. It cannot choose within a 25 TB table. |
| Look up the keys of every row in a hot page | Not built. By arithmetic, 256 GB of buffers hold over a billion narrow rows. |
| Look up at most four rows of each hot page | Chosen. The copy keeps the physical order, and an updated row is cached by the applier. |
| Warm continuously | Not built. The scrub would evict the pages, and read regions have their own hot set. |

The functions of `pg_buffercache` and `pg_prewarm` are bound in `pg_temp`, so that the application sees no extension. Warming precedes the first attempt and
never blocks it, because a cold cache risks no data.

With 32 MB of buffers, a 6 MB table had 100% of its pages cached after the cutover. A twentieth of a large table, read through its key, had 100%; read
through a secondary index, 64%, because a partly used index has no counterpart. Listing 256 GB of buffers was not measured.
