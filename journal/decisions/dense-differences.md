# Dense differences

## Problem

A resync took 27 to 44 times as long as copying the same rows, and a mass repair ten times. The profile in
[repair-at-a-marker](repair-at-a-marker.md#what-a-large-repair-costs) gives two thirds of the primary agent's time to the ledger: each key
of each replica was written when it was found, again at each update of its row, and again when it was closed. No row was repaired
before all were named, so a link that broke every 20 s stopped a repair of 2.5 million rows completely.

## Options

| Option | Verdict |
|---|---|
| Load the table again through the initial copy's pipeline | Not built. Its chunks are ranges of pages, and nothing maps a key hash to a page, so a million missed rows in a table of 1.5 billion would cost the whole table. Its rows are also not proved against the primary's digests, and a replica that serves reads would show rows from the future. |
| A cheaper ledger entry | Not built. It leaves the churn under updates, and the wait for the last key. |
| Ranges in the ledger, keys only in memory | Chosen. The cost follows the differences, and each row passes the same policy and the same proof at a marker as before. |

## Design

- **Count, not density, decides.** A million rows are 0.07% of a large table, and still too many for the ledger. With 128 or more differing
  ranges of 12 bits, the comparison follows 32 of them down to keys, and scales that sample by the row counts. Above 20,000 keys it reports 16 ranges.
- **A table with ranges has no incremental comparison.** It is compared without a base every 2 s, and returns to keys below 500. With one threshold for both
  directions, a test's repair of 46,000 rows handed its last 19,280 to the ledger.
- **Ranges confirm nothing.** A replica with ranges is no witness for another, because the ledger lacks its keys.
- **Anything that can blame the primary stays by key:** damage in its index, dense differences on every replica outside a resync, `--from REPLICA`,
  and a round of the ranges in which the policy permits no row. Votes, preserved rows and overwritten mismatches therefore did not change.
- **Resuming needs no stored state.** A repaired range has equal sums. A pass lasts a minute, and hands on only the hash at which it stopped, and whether it
  has rebuilt the indexes of a damaged table. Without the latter, each pass rebuilt them again.
- A row that changed between its read and its marker is tried again without locks for as long as that halves their number.

## Measurements

Single runs, with all servers and nodes of four sites on three processors, which were the limit throughout. The copy is that of the whole table to
three regions.

| Case | Before | Ranges | And a merge of both copies' entries |
|---|---|---|---|
| 1 million of 2 million rows, 100 ms, 2,000 updates/s: reported after | 23 s | 3 s | 3 s |
| The same: match after (the copy took 16 to 19 s) | 138 s | 33 and 37 s | 36 s |
| The same: the primary's agent | 90 CPU-s, 672 MiB | 25 CPU-s, 1,011 to 1,238 MiB | 10 CPU-s, 674 MiB |

The first version listed keys as localization does, with fingerprints, a lookup of each unmatched key on both copies, and a map in each row. The
last column scans each copy once, shares that map between rows, and looks a key up once for its proof instead of twice.

| Later runs, at a load average above 150 | Initial copy of the table to three regions | Match after |
|---|---|---|
| Three replicas miss 1.2 million inserts, under 20,000 updates/s of those rows (406 s before, on ten processors) | 11.0 s, 31 CPU-s | 49 s, 142 CPU-s with the load |
| 40,000 rows of 6.4 KB differ on one replica, 100 ms; batches of 32 MiB and no rate limit | 14.6 s, 41 CPU-s | 10 s, 26 CPU-s |

**The goal of twice the copy is missed for narrow rows.** Without the background that an idle replica shows, a million repaired rows cost about 44 CPU-s,
against about 15 for a copy to one region. The largest part is the replica's deletion into the quarantine, which takes 2.7 times as long as the insertion.
Then come the decoding and hashing of both, and the primary's lookups at 3 to 4 µs a key, which each replica repeats. The next steps are an update in
place, one quarantine row for a batch, and one read for all replicas of a resync.

A break of 1 s every 20 s used to stop the repair of 2.5 million rows. Now 1.7 million were repaired after 40 s.

## Indexes after storage damage

Repair rebuilt every index of a damaged table, because an entry that points to a lost tuple later returns another row. A tuple with a wrong value is still
in its place, and vacuum removes its entries by TID, even in an index of that value. But one wrong row can also be a page that reverted to an older image, whose
later tuples are gone. That needs a write of the row, so the rebuild is skipped if the donor's digest comes from a scrub and not from the log. The
check does not see a write that preceded a rebuild of the donor's digest index.

We found no cheaper remedy for lost tuples. Only a scan of each whole index finds the entries of one page, and SQL cannot place tuples in that page for a vacuum to remove.

## One read for all replicas

Three replicas miss 1.2 million inserts (`resync_under_updates.sh`). Processor time of all agents and servers, on four shared processors whose speed varied by half,
so only the ratio to the initial copy of the same run counts. One run each unless a range is given.

| Step | CPU-s without updates | Ratio to the copy | With 20,000 updates/s: CPU-s | Time, as a multiple of the copy's |
|---|---|---|---|---|
| Before | 87 | 2.9 | 168 | 4.6 |
| Batches in key order, and fewer allocations | 98 | 2.4 | Not run | |
| One pass lists, reads and proves for all | 74 | 1.6 | 146; 172 in a run that probably did not share | 3.3; 4.0 |
| No lookup of a key that the replica lacks | 56 and 67 | 1.2 and 1.5 | 127 | 2.6 |

Without updates the last step took 1.1 and 1.4 times the copy's time. The copy runs without load, and the load alone takes an estimated 70 CPU-s in the last column.

A cache of rows between independent passes was not built. It would have saved only the lookups, a tenth of the total.

One run never ended, because one replica's count stayed at 1.2 million. Its logs were not kept. The likely cause is that localizations which began before the first report of ranges
had listed 20,000 updated keys, which switched the table to keys for good. That switch now also needs half of the estimated keys.

**A repair of wrong rows on one replica still misses the goal,** at about 2.5 times the processor time of copying them. In SQL alone a row costs 9.1 µs to delete into the quarantine and
2.8 µs to insert. Saving it and updating it in place cost 6.4 and 3.5 to 4.5 µs, which is no gain worth a second write path.
