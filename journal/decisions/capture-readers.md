# Which readers capture uses

## Problem

One walsender decoded a whole log. It verified 104,000 one-row transactions/s from undecoded WAL against a goal of 360,000, and
cost a live primary up to 18 µs a transaction against a goal of 5. A feasibility study proposed SQL batches for both, with four
copies of the slot for a backlog. It had not tried two cases that the design point always has: transactions of 3 to 10 s, and a backlog whose
running-transactions records are 15 s apart because lagproof was down.

All figures are single runs on five cores of a shared Xeon with tmpfs, with 100-byte one-row updates. µs is the server's processor time for each transaction.

## The two cases, before building

Live. The first figure is the reader's, and the second is what the writers gained over a run without a reader, because each commit wakes a walsender.

| Reader | 40,000/s, version 15 | 18 | 60,000/s with two 6 s transactions open, 15 | 18 | p99 delay in the last two |
|---|---|---|---|---|---|
| Walsender, 1 ms between reads | 13.0 + 5.5 | 13.4 + 6.6 | | | |
| Walsender, 20 ms between reads | 10.8 + 6.5 | 10.1 + 3.8 | 9.0 + 3.0 | 8.9 + 1.8 | 20 ms |
| Walsender, paused for 40 ms whenever it has caught up | 10.0 + 8.2 | 6.7 + 0 | 9.4 + 4.4 | 7.2 + 0 | 150 ms |
| SQL every 250 ms, including the advance of the permanent slot | **4.8 + 0.6** | **4.3 + 0** | 14.7 + 0 | 12.2 + 0 | 1,260 and 490 ms |

Each SQL call reads again from the oldest open transaction, so long transactions triple its cost and add a second of delay.

A backlog of 3 minutes, 7.2 million transactions and 2.2 GB, with 6 s transactions and only the server's own records:

| Reader | Transactions/s | µs |
|---|---|---|
| One walsender | 208,000 | 4.7 |
| SQL on four copies, 32 MB a call | 149,000 | 13.8 |
| SQL on four copies, 256 MB a call | 627,000 | 4.7 |
| Walsenders on four copies | 478,000 | 6.5 |

A stretch must be about as long as the WAL that is read again before it. At 200 MB/s that is several gigabytes, which SQL would collect in
temporary files on the primary, under one snapshot. A walsender sends as it decodes and holds none.

We had expected a walsender to cost 7.4 µs from a backlog. With a closed TCP window it costs 4.3 to 4.7, so SQL gains little there.

## Design

The readers form a chain, each for a stretch of the WAL, and a new one must repeat the last transaction of the previous one. That is the proof that
every reconnection already gave, so any reader can follow any other, and a mistake in planning costs time but no change.

| Question | Decision |
|---|---|
| A backlog | Walsenders on copies. Each is copied from the last one and advanced twice, at 0.47 µs a pass. |
| A live primary | SQL above 5,000 transactions/s while none is older than 1.5 s, and otherwise the walsender. |
| The permanent slot meanwhile | Advanced each second, for about 1.1 µs. Replacing it by a copy would be free, but loses its name and `failover`. |
| A large transaction | A copy may not start in the transaction that its predecessor started in, or each would decode all of it again. A reader that has streamed 16 MiB of one is not replaced. At first copies did not stream, which would have spilled such a transaction on the primary and sent it only after its commit. |
| The server's log | Each call logs several lines, and each restart point more. SQL batches therefore need the privilege to set `log_min_messages`. |
| Markers | A wait for a position starts a batch at once. Above ten a second, or in a cutover, the walsender returns. The scrub does not depend on marker latency. |
| Many tables | Each call loads every relation again, so SQL ends if descriptions exceed a thirtieth of the messages. This threshold is an estimate. |
| Restart points | A temporary slot is created and dropped, for about 2 ms. `pg_log_standby_snapshot` is absent from 15. |

## Result

`go test ./internal/changelog/capture -run '^$' -bench 'Backlog|LiveCost' -benchtime 1x`, version 15.

| Case | One walsender | Chain |
|---|---|---|
| Backlog of 3 million with a record every 250 ms | 223,000/s, 4.5 µs | 565,000/s, 7.0 µs |
| Downtime of 3 minutes at 120,000/s, with long transactions | 235,000/s, 4.3 µs | 412,000/s, 9.3 µs |
| The same for 25 s, which is one stretch | 235,000/s, 4.3 µs | 229,000/s, 7.9 µs |
| Live at 60,000/s, added to the whole server | 12.8 µs | 3.6 µs |
| Live at 100,000/s with long transactions | | 7.0 µs, and 8.7 on 18 |

In a whole cluster at 12,600 transactions/s on saturated cores, the batches took 5.5 µs, the permanent slot 1.2 and the restart points 0.9.
The log store's own statements, including its commit for each block, took 0.4, so they were left alone.

## The length of a stretch

On 32 idle cores the first version verified 258,000 transactions/s (252,000 to 262,000) against 110,000 before, with a plateau near 350,000 and only three to
five walsenders on both servers. Positioning a copy is serial, so the cost of each stretch's connection and reread WAL probably limited their number.

We first lengthened a stretch with its distance from the decoder. That distance stays small exactly when capture is the limit, so it could not help.
A stretch now grows with the part of the backlog that has been divided, from 32 to 128 MiB. With 4.8 million transactions on five cores, alternating:
590,000 and 594,000/s at 6.9 µs before, and 676,000 and 616,000/s at 6.1 and 6.7 µs after.

## The rest of the path

A profile of a whole drain of 1.5 million transactions to one replica, which saturated the five cores, in µs for each transaction:

| Work | µs | Largest serial part |
|---|---|---|
| The applier's statements | 11.7 | |
| Walsenders on both servers | 5.3 | |
| Advancing slots on both servers, and the standby's replay | 6.2 | |
| The primary's node | 6.5 | Hashing 1.5, building blocks 0.54, decoding 0.41 |
| The replica's node | 6.1 | Hashing 1.3, decoding 0.71, planning batches 0.55 |

Most of the time for building blocks was the growth of the payload. Allocating it at the size of the previous block took a loop over
`AddFragment` from 1.1 to 0.25 µs in three alternating runs on a busy machine.

## Pausing the walsender (not kept)

A walsender that has read the first byte of a message blocks until the rest arrives. Commit 0691b4cd used that to make it decode in bursts.

| 100,000/s with long transactions | Added µs, 15 | 18 | Longest delay |
|---|---|---|---|
| Without the pause | 7.0 | 8.7 | 46 ms |
| With it | 5.6 | 3.3 | 290 ms |

That would meet the goal under long transactions too. But a blocked walsender checks no timeout, and the shutdown checkpoint waits for every
walsender, so a frozen log store could block a switchover of the primary. We read that in the source and did not reproduce it.

## What stands in the way

- On 32 idle cores the source's processor time is 1.24 times (1.20 to 1.25) that without lagproof, with the fence, against a goal of 1.2. Of capture's part, about 1 µs
  advances the permanent slot, and we estimate 1 µs for the WAL that each call reads again. The first second of a load still uses the walsender.
- With long transactions, the walsender's three `send` calls and its wake-ups keep capture at 7 to 12 µs, depending on the rate.
- A transaction that stays open for a whole backlog leaves one walsender, because no slot can restart after it.
- Positioning the copies is serial: two passes over each stretch and the WAL before it.

## The whole path on an idle machine

Verified one-row transactions/s from 3 million in undecoded WAL, with one replica; three runs that alternate with 63c854af.

| Commit | Rate | 63c854af | Against one SQL call that only decodes |
|---|---|---|---|
| c87e03fc, the first chain of readers | 258,000 (252,000-262,000) | 110,000 (109,000-112,000) | 0.87-0.91 |
| 340ccbcc, with longer and growing stretches, and every other change since | 229,000 (221,000-235,000) | 107,000 (101,000-108,000) | 0.77-0.80 |

The later commit is **slower end to end**, although capture alone became faster. The cause is not traced. A longer stretch delays the first
output of each reader and lengthens the tail, which would fit a drain of only 12 s. At the first commit the first 3 s ran at a third of the
rate, and the plateau was about 350,000/s, with only the target standby's replay near a full core. Bisect between the two first.

## SQL calls for the stretches of a backlog

On 32 idle cores the log advanced at about 200,000 transactions/s for the first 7 s of a drain, although five or six walsenders were busy. They took 13 µs
for each transaction, including the positioning, where one SQL call over the same WAL took 3.5. The first 1.5 GB of that WAL are mostly full-page images.

| Change | First 3 s, transactions/s | Whole backlog | Server µs |
|---|---|---|---|
| Walsenders; a stretch grows to a third of the divided WAL | 357,000-370,000 | 482,000-502,000 | 6.8-7.1 |
| To a twelfth | 431,000-467,000, and once 341,000 | 476,000-505,000, and 411,000 | 6.7-6.9, and 8.2 |
| No growth | 437,000-440,000 | 469,000-471,000 | 7.2 |
| A twelfth, and one SQL call for each stretch | 529,000-590,000 | 527,000-587,000 | 5.1 |

These are alternating runs of `BenchmarkBacklog/restart_points` on four busy cores, which the readers saturate. While stretches grow, the decoder waits for a single reader
for that fraction of the WAL, which explains why the longer stretches above were slower end to end.

The call runs on the replication connection, as a binary `COPY`, so that the same session and slot can continue as a walsender if no successor exists. It was first
`pg_logical_slot_get_binary_changes`, after which the walsender started at once. With a full chain every last reader would then have run as a walsender, and a copy of its advanced
slot would have started beyond its last commit. It now peeks, and waits for a successor or for the decoder. A stretch that would read more than 512 MiB, as with
sparse records and long transactions, stays a walsender for the reasons above. After a downtime of 150 s at 80,000 transactions/s, with those, the final chain read 354,000/s at 9.1 µs on four saturated cores, against
227,000/s at 4.5 µs for one walsender. Its first 3 s were no faster than one walsender, because the first stretch must span a record.

## Positioning a copy in one pass

With SQL calls the idle machine's log still had only 1.4 million transactions after 7 s. The planner's own timestamps showed why: it spent the whole drain in the two serial advances
of each copy. We had first dismissed the second one from a single measurement on full-page images, where it took a third of the first.

The first advance only sets `confirmed_flush_lsn`, without which the second cannot move `restart_lsn` by more than one record. A walsender's status update sets it without reading WAL.
Twenty steps of 64 MiB took 2.3, 3.4 and 2.4 s with that, against 3.6, 4.5 and 4.9 s, and ended at the same `restart_lsn`; the extra session took 15 to 19 ms of each step. It is not used with
`*` in `synchronous_standby_names`, where the update could count as a standby's. Stretches also stop growing at 64 MiB, because a call delivers nothing before its end.
On four saturated cores a whole backlog took 6.7 to 7.0 s against 6.5 to 8.3, which shows no gain, so the effect on an idle machine is an inference from the positioning alone.

In a backlog of only large transactions, a copy that started within the first 96 MiB of one took over at its commit and decoded it again. The head now drops such readers when it passes their start.
