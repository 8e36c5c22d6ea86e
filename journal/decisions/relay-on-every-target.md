# Every target relays

This replaces the single relay of [bulk-copy-pipeline](bulk-copy-pipeline.md). Unless stated, the figures are single runs on three cores of a
busy machine, with links whose limits were far below the processors'.

## Problem

The first target relayed all rows. With 1 MB/s into it, the others had 981 of 2,100 rows after 20 s. A slow target read what it had skipped from
the source again, and with equal shares of a link the largest shard finished alone.

## Who relays

| Option | Verdict |
|---|---|
| Bypass a slow relay, and return later | Not built. A false bypass triples the source's traffic, and the return needs a probe that holds the applier. |
| Elect the target with the best rate | Not built. The other targets have no measurement of a link that they do not use. |
| The target that proposes a chunk first relays it | Chosen. The primary's agent only keeps the directory. A slow target is behind, so it is rarely first. |

A transfer from another site is abandoned if it takes four times as long as the target's own reads from the donor. That covers a link that
becomes slow, and a slow link out of a target.

| 400 MB, 8 MB/s and 100 ms from the source to each target, no fault | Source sent | All rows at the first target |
|---|---|---|
| One window for all transfers | 553 MB | After more than 41 s |
| A second window for the target's own reads | 403 MB | Within 41 s |

With one window, the fast transfers between targets raised it, and the target then spent it on its own link to the source. Those chunks took
up to 5 s, so the others abandoned them. The single relay sent 429 MB in 62 s with a break every 20 s; the first design sent 571 MB then.

## Catching up

| Option | Verdict |
|---|---|
| The faster target spools its chunks | Wrong. The slower one's applier has passed their floor. |
| The faster target is the donor of a whole table, by its own `ctid`s | Not built. The ranges would start again, so a target with 80% of a table would receive all of it over its slow link. |
| The source lists the keys of a range, and the faster target supplies those rows | Chosen. The ranges stay, and the source reads no TOAST value. It still reads the heap again. |

The coverage argument is unchanged, because the keys come from the source's snapshot. No stored row of the supplier is behind its applied
position, so after that has reached the floor, the rows include every admitted transaction. Keys that it lacks are read from the source, and that
call also shows that no DDL changed the table. By reasoning, two tables that exchange their names and change them back between the floor and
that call could yield the other table's rows; verification would report those. In the test, a catch-up cost the source's link under a tenth of the table.

**It collapsed on separate hosts.** With round trips of 30 to 80 ms, two targets fell behind and then loaded 13 and later 2 MB/s, while every host but
the source was idle. A catch-up read takes two calls of the donor and a lookup of each key. That exceeded the target latency at any size, so the windows
fell to 1 MiB. All local tests of it had had no delay. Now those reads have their own window with three times the target latency, the time before
another site's first message shrinks no other window, and the donor supplies what the others cannot. With 300 ms to the supplier, 230 MB went from
30% after 70 s to complete after 10.6 s. The three changes were not measured separately. Before them, an idle host had also needed 44.9 s
instead of 21.2 s for a permitted cutover at 120 MB/s, probably for the same reason. That fix also dropped the subtraction of the donor's fixed delay by mistake, which 332e1977 restored.

## Shards

Connections share a link equally, and each chunk has one. So a smaller window would not change a shard's share, but fewer chunks in flight do. A shard
with less than 80% of the largest remainder at its site gets that share of eight. A cap on the rate by the slowest shard's remaining time was not built: it
would leave the link idle behind a shard that its own disk limits, and only make the median late.

Four shards of 173, 58, 58 and 58 MB shared 12 MB/s, each with `copy.rate` at 6 MB/s, so the limit was 29 s. The runs alternated.

| | Largest shard | The others |
|---|---|---|
| Equal shares | 40.1 and 40.6 s | 18 to 22 s |
| By remainder | 35.8 and 35.2 s | 26 to 29 s |

A later run beside other tests took 43.3 s. Pacing is not shared: each agent paces its own server, and a shard with fewer chunks in flight only reads less.
