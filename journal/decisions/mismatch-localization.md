# Localizing a mismatch

## Problem

Differing roots must become exact keys as of the checkpoint. Three requirements conflict:

1. A million-row incident stays open for hundreds of checkpoints, each of which has differing roots.
2. A row that differs at one checkpoint only must be named too, so checkpoints cannot be skipped.
3. P4 allows 120 s, and a link can have a round trip of 30 s. That is three round trips, or four with no slack.

## Options

These were compared by arithmetic; only the last was built.

| Option | Why not |
|---|---|
| Descend from the roots at every checkpoint | Lists the whole incident every second: 10 million index entries for 10% of 10 million rows. |
| The same, for the latest checkpoint only | Misses transient rows, and still repeats the work. |
| Subtract the recorded differences and descend where a remainder is left | The work is right, but checkpoint N+1 needs the result of N. With a new difference each second and 60 s for a descent, the backlog grows without bound. |
| Subtract each copy's own trees at the previous checkpoint | Chosen. It reads no stored state, so descents overlap and only their ledger writes are ordered. |

A comparison without a usable base takes the empty table as its base, so recovery needs no second mechanism.

**A base from another index.** In chaos schedule standby 70010, a replica's failover undid a repair. Its agent kept running, built a new
digest index, and sealed the last matching checkpoint again, now with the wrong rows. The stream of checkpoints had survived, so the
verifier took that position as an equal base, found nothing changed since, and never named or repaired a row. Verdicts stayed right. The stream
now ends with its index, and a new stream trusts a base only if its roots equal the stored cursor's.

**Differences from another index.** A review found the converse on real servers. A failover removed a difference, and the new index sealed
that checkpoint again. A sweep closes only differences of earlier checkpoints, and the next checkpoint was unchanged, so the mismatch
stayed open for ever beside a `match`. An interrupted localization left 16,890 such rows, although the roots at the cursor were equal.

| Option | Why not, or why |
|---|---|
| Also sweep the differences of the same checkpoint | Misses the interrupted localization, and cannot tell this attempt's keys from the last one's |
| Localize without a base after every new stream | Lists a whole incident again after each link failure |
| Store in the cursor the last checkpoint whose differences are uncertain, and localize the next one without a base | Chosen. It costs one full listing after a checkpoint was sealed differently, or after an interrupted write |

**The primary's index** needs no such tie. A rebuilt one starts at the head of the log, so the base is unavailable, and the comparison restarts
without one. A reopened one replays the same log, and every localized checkpoint was flushed when its view was opened. On real servers, keys
stayed exact through a failover with a synchronized slot, and through a rebuild in the running agent while a replica was stalled. By reading,
one case remains: a scrub's correction makes the primary equal, and the index reopens within the 2 s before its flush. The verdict is then
`mismatch` without that key until the scrub reads the row again. No row is written meanwhile.

A binary or 16-way descent needs too many round trips. The first response carries every changed leaf (at most 4,096 of
15 bytes) and the second the keys. More than 256 keys that changed only on the primary take a third. The replica's entries travel only
when they match none of the primary's 8-byte fingerprints.

Each replica is compared with the primary by itself, and the outlier is derived from the pairwise differences of a key. One
four-way comparison would wait for the slowest copy. The price is that a mismatch is first attributed to a replica, and
moves to the primary when the last replica outvotes it.

## Measurements

Single runs on a busy 32-core machine, 10% of the rows of a narrow table changed in one transaction.

| Version | Result |
|---|---|
| First, 2 million rows | 17,000 keys/s; 44% of the primary agent's CPU in ledger lookups |
| With a 48 MiB cache and Bloom filters, and the changes below | about 40,000 keys/s; lookups 13% |

The wrong guess was that Pebble's default cache of 8 MiB suits a small store. Memtables are charged against it, so under a
burst of writes no block stayed cached, and each lookup of an absent key read an index block from the file.

The first wire format had 128-bit sums and one CBOR integer per column, uncompressed. It cost 0.73 bytes per damaged byte,
and that twice, because repaired rows are localized again to close their mismatches. The total was 1.61, above the goal of
1.5. Entries now carry 64 bits (verdicts still use 128) and packed column checksums, in compressed messages of 2,048
entries. The replica also stopped looking up each entry a second time. The machine's load changed between the two runs, so the
gains of these changes were not separated.

With a delay of 30 s on the link, the keys were first reported 167 s after the replica passed the checkpoint, although the
descent had only three round trips. The count had left out a TLS handshake for each concurrent call, and that each idle
timeout restarted the checkpoint stream. Spare connections, retries in place, keys sent with their fingerprints and a
faster-growing idle timeout together gave 87 s (one run each).

## Faults

Pebble ends the process on a full disk and on a corrupt block. A block is first read long after the database opens, so
deleting a ledger that fails to open left a crash loop. The ledger now waits for space, and is deleted and reopened when any
read finds corruption. What cannot be recomputed, the audit log and the evidence of cutovers, is in the coordinator.

## Details omitted from the manual

### Reports

| JSON field | Content |
|---|---|
| `lagproof_version` | The version of the command that signed the report. |
| `servers` | Each copy's address, database, PostgreSQL version, system identifier and agent version. |
| `unproved` | The settings, materialized views and other [differences](../../docs/cutover.md#accepting-a-difference) that the verdict does not cover. |
| `acceptances` | The names that an operator accepted, by whom and when. |

A cutover's report has the last three for its source and target, as of its preparation. Any other report has them for every copy, as of
its creation.

| Report | Evidence for tables |
|---|---|
| New checkpoint | The root of each table or range on every copy. |
| Cutover | The root of each table on the new primary. The coordinator keeps it. |
| Earlier position | `match` if the shard matched, `mismatch` if one was open in the table or range, and otherwise `pending`. |

Reports are signed with an Ed25519 key derived from the migration's secret. Give an auditor the public key through
a separate channel. The check needs no cluster and no configuration:

```sh
lagproof report key
lagproof report check cutover.json --public-key KEY
```

It verifies the signature, which also covers the visible text of a page, and derives each verdict again from the
roots. An invalid report exits with status 4. Anyone who can read the secrets directory can sign.
