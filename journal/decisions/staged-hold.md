# Holding long and overlapping transactions first

## Problem

Four sessions with transactions of 3 to 10 s refused every default cutover, and `--max-pause 15s` stopped all writes for 6.7 s.
[Clients with two overlapping transactions](../bugs/overlapping-transactions-prevent-cutover.md) aborted every attempt.

## Which sessions to hold first

The gateway cannot know a transaction's duration at its start, so it uses the past. Only the last rule was built.

| Rule | Why not |
|---|---|
| A session whose open transaction is old | An abandoned `psql` then looks like a job, so `--dry-run` passes and the attempt waits in vain. An ended transaction shows that they end. |
| A session that has ever run a long one | In one shared pool every connection soon qualifies, and after one stall all do. Short transactions would wait for the whole drain. |
| A list of roles in the configuration | The default would stay wrong. |
| A quarter of the ended transactions of the session, or of its role, took a second (chosen) | |

A session that was idle in a transaction when a hold failed is held first in the next attempt too, but only directly before the pause.

The drain runs beside the creation of the slots, which also waits for open write transactions.

## Results

One run each, on two cores of a busy machine:

| Workload | Before | After |
|---|---|---|
| Four sessions with 3 to 10 s transactions, and 200 short ones a second | Refused | The first attempt commits. The slowest short transaction took 0.24 s. |
| 16 clients with an outer and an inner connection | Every attempt aborts. | The first aborts after 2 s, and the second commits. |
| The same, with the connections swapping roles | Every attempt aborts. | Unchanged, and a known issue |

## One pool

Sessions cannot identify the outer transactions if one pool serves both kinds, so the gateway also remembers how each blocker began: a hash
of the first statement that arrived with its `BEGIN`, without constants. It uses those openings if a blocker's session has had several
kinds, and returns to the sessions if that drain times out. The same 16 clients then commit in the second attempt.

| Option for two kinds that both begin with a lone `BEGIN` | Why it was not built |
|---|---|
| Admit the queue in rounds | Each round turns every inner request into an outer one and the reverse, so the open transactions never end. |
| Withhold the outer commits' responses | An open-loop client exhausts its pool, and its outer transactions then wait for a connection. |
| Answer `BEGIN` in the gateway, and hold the second statement | It would work, but a session would have to move inside a transaction. |

## DDL

DDL shortly before the close leaves the final verdict pending, because the primary's hasher cannot emit its barrier behind a closed fence.
With 16 shards and a new partition every 30 s on each, that aborted the first attempt of the full-size test, and a repeated check took 0.7 s
of the second one's pause. The drain now holds DDL. If a shard still changes, the check runs between the hold and the close.

| DDL at 80 ms, one run each | Command | Longest short transaction |
|---|---|---|
| `CREATE` and `DROP TABLE`, ten statements a second, through the gateway | 20 s; 31 s before the shards' conditions were evaluated separately | 0.42 and 0.55 s |
| Twice a second inside a function, before | Refused for 45 s | |
| The same, after | 15 s, twice | 1.75 and 1.69 s |

We took the refusals for failed verification, but `verify` matched each time. `status` blocked whenever the latest checkpoint was pending,
and a comparison always found some statement in transit. A shard now counts as ready for 20 s after a check without conditions, a difference of
the schema counts only if two checks in a row have it, and the attempt checks each shard at its own time.

## The sessions' state

A read of one session takes about 1 ms of the source's processors, and every active session needs one after its last transaction, so reading
ahead cannot remove it. A fingerprint of the settings took 0.2 ms against 0.9, but would miss a library's new setting. The reads used to
begin with the hold, where they competed with the close: that took up to 243 ms in the full-size test, and 14 ms at best. They now begin after the vote,
with the waiting sessions first, and the release does not wait for them. The comparison of the channels moved from the hold to the match, which saves a
remote gateway one round trip.

With 2,000 sessions and every site on four overloaded cores, 512 reads at a time stopped all commits for 4 s after the release. With 8 the commits
continued, but the longest transaction took 7 s either way, and 2.2 s with 1,000 sessions. The cause was not isolated; no statement took over 0.3 s in that smaller run.

## Round trips

| Clients at | Hold | Match | Commit | Opening | First transaction | Sum |
|---|---|---|---|---|---|---|
| The source | 0 | 1 | 1 | 1 | 1 | 4 |
| The target | 1.5 | 1 | 1 | 0.5 | 0 | 4 |

A gateway could send the first transaction behind a statement that waits for the opening, which would save one. That was not built: a
timeout of that statement would have to withdraw the client's.
