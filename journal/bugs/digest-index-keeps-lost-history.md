# The digest index kept transactions that a restored primary had lost

**Found by** the core tester, a model, whose history checker saw it once: after a restore and a roll-forward, the primary was
reported to lack a row of a table without a key. The tester named the cause from the code, but could not repeat the fault.

## Cause

After a gap in the log, the primary keeps its digest index only if the server has the index's last transaction. One accepted
proof was that the server still had the start time of the index's horizon. But the primary's index is fed by the log, which
outlives a restore. A hasher that was behind, as after any restart of its agent, read the lost transactions while the restored
server ran. Their commit locations lay beyond that server's, so the horizon advanced and took its start time. If the new WAL had
passed the old by the end of the gap, the index was kept, and the WAL of one history was added to the rows of another.

## How it showed

To repeat it, the primary's databases and the agent's index were restored from one snapshot. The lost history had
`UPDATE account SET balance = 0` and a WAL switch. `lagproof.confirm_start()` and a direct write made the primary diverge, its WAL was
switched past the lost transactions, and the loss was accepted.

| Table | Before the fix | After it |
|---|---|---|
| Scrubbed at once | The scrub called the intact row damaged, so `repair --from PRIMARY` was refused. | The documented mismatch, which that command repairs. |
| 240 MB, `scrub.foreground_rate: 16MiB` | **A false match**: `verify` exited with status 0 while the primary had balance 100 and a replica 0. | The same as above. |

The gap pass reads only the keys of rows that the gap did not write, so the false match lasts until the full pass that follows a
restart. A cutover waits for that pass; a verdict does not. After a complete roll-forward the rows of the index are right, but the
replayed WAL counts twice in `ExpectedRowCount`, which explains the tester's mismatch. A script with a roll-forward repeated the
wrongly skipped gap, but not that mismatch, which also needs an absent row in the gap pass.

## Fix

For an index that the log feeds, the hasher now rebuilds in two more cases:

- The WAL was read across the location of the last transaction, and has no commit of that ID there.
- The start time is the only proof, and `lagproof.restore_id`, the time of the last fencing, follows that transaction's commit.

Storing `restore_id` in the horizon was rejected: the horizon would adopt the new value as it adopted the start time, and an
index that begins during the recovery never sees the old one.

By reading, two cases remain, and both need that WAL to be unreadable: the restored server's clock is behind the lost commit, or
a second failover precedes the end of the recovery. Neither was tried.

**Second fix.** The comparison of times is gone. Unless the WAL has the last transaction, a primary with any `restore_id` rebuilds,
also if the timeline's history was the proof. The test has the clock case; the second failover was not tried.

**Cost:** such a restore now rebuilds the index, as other restores already did. So does each later gap of that primary that is not
filled and lacks that WAL.

**Test:** `TestIndexSkipsGapOnlyIfServerHasItsLastTransaction` in `internal/verify/hasher`.
