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

## A slot that is lost anyway

The store tries for 2 s to create the new slot before it confirms the start. It uses `statement_timeout` on the connection that holds the lease. A
timer that confirmed on a second connection was rejected: that connection could reach a server that had restarted since the check.
