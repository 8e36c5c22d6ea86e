# Changing the selection during a migration

## Problem

Each node read `schema.exclude` from its own configuration, so an edit after `start` stopped all verdicts. Excluding one table cost a new copy.

## Decision

The list is now state of each copy, `lagproof.excluded_table`, and changes through a DDL marker. Every copy therefore changes sides at the same position,
no node restarts, and a copy that missed the marker replays it from the history.

Entries such as `SCHEMA.*` are resolved to the names of existing tables. Stored patterns would silently leave out tomorrow's partition of an included
table; with names, a new table is always migrated.

| Way to load an included table | Verdict |
|---|---|
| Through the log, under a lock, as for `SET LOGGED` | Chosen. It reuses a tested path, but its writers wait, so a large table needs a flag. |
| Publish it empty and let repair fill it | The applier would miss rows, and the replicas would serve no reads meanwhile. Not built. |
| The initial copy's pipeline for one table | The right design for a large table. It needs a state for each table where the copy has one for all. Not built. |

## A region that is still copying

A rollback evaluates its trial and final verdicts without such a site. Leaving the site out of every verdict was rejected: `region add` followed by
`verify` would report a match for an empty region. Removing and adding the site around the attempt would change the coordinator's members.
