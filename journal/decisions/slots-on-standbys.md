# A failover keeps the slots

## Problem

On PostgreSQL 15 and 16 a failover lost both slots of a copy. Every table was then read again, and the read regions stopped until their resync ended.

## Decision

| Version | Method |
|---|---|
| 17 and later | PostgreSQL synchronizes the slots. `check` refuses a primary whose synchronous standby does not. |
| 16 | The agent (`internal/changelog/standbyslot`) creates each slot on each standby, and advances it to the primary's position every 2 s. |
| 15 | SQL cannot create a slot on a standby, so only Patroni keeps it. |

The agent copies the position of the primary's slot, not that of the log. One loop therefore serves the log and the hasher, and the readers' checks of
continuity stay the only evidence: a slot that is ahead or invalidated causes a resync, never a silent gap.

The standby's slot is first a temporary one, and is copied to its name once its `restart_lsn` has passed its start. The primary cannot see that
creation, so it cannot [refuse DDL](no-ddl-without-a-slot.md) during it, and decoding from there could use a former definition.

An advance reads the WAL from `restart_lsn`, which an open transaction holds back. The agent waits four times as long as the last advance took, so
that it uses at most a fifth of a processor for each slot.

The first version created slots on a standby without `max_slot_wal_keep_size`. That is the usual case, because `ALTER SYSTEM` on the primary is not
replicated. Stopped nodes would then have filled the synchronous standby's disk, so such a standby gets no slot, and `check` warns.

## Measurements

Four sites on three shared processors, at 500 transactions a second; one run each, so the times are rough. The last column counts the reads of a table that nobody
writes, until 1.5 s after the match.

| Code, server, rows | Failover of | Next match | Pause of regional reads | Reads |
|---|---|---|---|---|
| 63c854af, 16, 500,000 | primary | 3.7 s | 4.4 s | 6.0 |
| New, 16, 500,000 | primary | 0.4 s | 0.4 s | 1.4 |
| New, 17, 500,000 | primary | 0.2 s | 0.4 s | 2.0 |
| New, 16, 5,000,000 | primary | 0.6 s | 0.7 s | 0.6 |
| 63c854af, 16, 500,000 | replica | 1.2 s | 0.6 s | 4.0 |
| New, 16, 500,000 | replica | 0.7 s | 0.4 s | 3.7 |
| New, 17, 500,000 | replica | 2.3 s | 0.9 s | 3.8 |
| New, 16, 5,000,000 | replica | 6.0 s | 0.7 s | 1.4 |

The goal of under 0.1 reads is missed. They are the scrub of the promoted server, which a cutover needs and a match does not. With the scrub limited to
10 kB/s, the count was 0.00 for both failovers on 16 and on 17, and each match came within 0.6 s.

That limit also exposed two failovers on 17 that lost a slot, about half a minute after `start`. In the one that was inspected, the standby's copy was still
temporary: PostgreSQL keeps it so until the primary's `catalog_xmin` has passed the standby's, and its worker backs off meanwhile. The figure for 17 comes from a run that
waited for the slot, and the rows for 17 above may include such a loss. The agent now logs the running transactions twice a second while that copy is temporary. In one run each, the log's slot was protected after 8.6 s instead of 30.8.
The hasher's took 28 s both times, probably because an idle hasher confirms only every 10 s. The standby's worker can still sleep for 30 s before it sees a new slot, and only a reload of its
configuration would wake it.

## After the scrub kept a standby's evidence

One run each of the same script, on five busy cores. No table was read in any of them.

| Server, rows | Primary: next match | Pause of regional reads | Replica: next match | Pause |
|---|---|---|---|---|
| 16, 500,000 | 0.25 s | 0.5 s | 0.37 s | 0.6 s |
| 16, 5,000,000 | 0.47 s | 1.0 s | 0.76 s | 0.5 s |
| 17, 500,000 | 2.7 s | 2.9 s | 0.27 s | 0.5 s |
| 17, 5,000,000 | 0.15 s | 0.3 s | 0.29 s | 0.4 s |
| 15 under Patroni, 300,000, in another test | 0.06 s | Not measured | 0.08 s | |

The matches count from the end of the failover, which under Patroni includes 4 s until it has a synchronous standby again. The slower failover on 17 came seconds after `start`, and probably
lost its slot. The loss of the primary agent's disk cost 1.0 and 1.5 reads of an unwritten table, and regional reads paused for 0.8 and 0.6 s.

## A slot that is lost anyway

The store tries for 2 s to create the new slot before it confirms the start. It uses `statement_timeout` on the connection that holds the lease. A
timer that confirmed on a second connection was rejected: that connection could reach a server that had restarted since the check.
