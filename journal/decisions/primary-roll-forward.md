# A primary that lacks logged transactions

The tests and the statistics below were later replaced; see [primary-continuity.md](primary-continuity.md).

## Problem

A failed continuity proof has two opposite causes. Usually the slot is gone and the primary is ahead, so it is the donor.
After a restore or an asynchronous failover the log is ahead, and the same resync would delete acknowledged writes from
every replica and then report a match.

## Telling them apart

| Test | Used |
|---|---|
| `pg_xact_status` of the log's last XIDs | No: the forked server reuses them. |
| The WAL is shorter than the log's last commit | Yes, but it stops being true as the server writes. |
| Same postmaster start time as in the anchor | At first, as proof that nothing forked. Wrong: an empty store can rewrite the anchor after the restart, and a test then lost 100 rows in a resync. |
| Timeline history | Yes: exact after a promotion. |
| Decoding the slot in step with the log | Yes: exact after a disk snapshot, which keeps the slot. |
| The anchor is over a minute older than the log's end | Yes: detects a restore without a slot, but not where it forked. |

Replaying from the anchor without an exact fork was rejected: up to a second of changes would be applied twice, which
duplicates rows of tables without a key.

## Writes after the fork

The design says to fence the primary and bring it forward. That is right only if it accepted nothing in between.
Otherwise replay overwrites newer acknowledged writes with older ones, and reused sequence values make different rows
collide. Merging by key was considered; under skewed load the hot keys always conflict. So the primary is rolled forward
only if the slot, or after a promotion the table statistics, show no later write. In every other case it stays fenced
until the operator decides. That default costs availability after an asynchronous failover, and
`log.on_diverged_primary` reverses it.

To make the automatic case the common one, gateways wait up to 3 s for the leader's check before they use a restarted
primary that has no synchronous standby.

The statistics test waits 11 s, because an idle session reports its writes up to 10 s late. It counts row changes only:
DDL or TRUNCATE between the promotion and the fence is not detected.

After the replay the primary equals the log, so the generation could have continued without a resync. It does not,
because the primary will reuse XIDs that copies and indexes still compare with snapshots.

## A slow second store

The leader first gave the other store 1 s to report its tail. On a loaded machine an empty store missed the answer,
continued the log from the restored primary's anchor, and turned a case that could be rolled forward into one for the
operator. After a restart of a primary without a synchronous standby, it now waits until the other store answers or is
unreachable.

## Statistics as evidence

Without a slot, "no write since the promotion" rested on `pg_stat_user_tables`. A crash or `pg_stat_reset()` empties it, and it counts neither
`TRUNCATE` nor DDL, so the log could be applied over later writes. Nothing in SQL reads the WAL without a slot or an extension, and
a durable trace would cost every write. The statistics now count only if the server's last recovery ended at the promotion and they were not reset
since; `lagproof.ddl_history` and the `xmin` of `pg_class` cover the rest. A clean restart hides an earlier crash, so it also leaves the primary fenced.

## A replica that has restarted

A replica stores its position but not the transaction there, so after a restart it could not tell that a restored site had reused
the position. `lagproof.position.commit_time` would have served, but a demotion and a resync also write it, and one wrong value would fence
a healthy primary. Each agent instead saves the last point that it received, which is always a true point of the log.
