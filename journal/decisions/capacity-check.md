# Checking connections, slots and versions

## Problem

`check` passed a source with 75 of 100 connections in use, after which lagproof's own 22 to 27 locked the application out. It counted slots for each
shard, although shards can share a server. A view on a removed catalog column failed only in the restore, after `start`.

## Decisions

- Each agent reports its server's limits and start time, and the command adds the demand per server. The system identifier would not tell a
  physical copy from its origin.
- lagproof's demand is computed from the configured worker counts. With three targets and 345 MiB, sampled every 0.1 s on a busy machine, the peak was 34 on the
  source against a bound of 51, and 25 on a target against 32. The table had fewer chunks than the source has readers, so the bound was not lowered.
- A trial restore on the target would find every incompatibility, but it needs the installation, and `check` changes nothing. A list of removed
  features would be outdated by each release. Instead the source reports the built-in functions, catalog columns and settings that its parse trees
  use, and the target reports those that it has. Function bodies that are strings stay unchecked.
- The primary cannot read a standby's `sync_replication_slots`. The synchronizing worker's session is visible there, though. It has the standby's
  `application_name` if `primary_conninfo` sets one, so its query text identifies it.

## Details omitted from the manual

### Connections

`check` adds up the connections of every shard on a server, and refuses if they exceed `max_connections` without its
reserved connections, or the connection limit of the database or of lagproof's role.

| Connections of | Number |
|---|---|
| lagproof on a target | 12, one per gateway, `scrub.workers`, and the largest of `apply.connections`, `copy.workers` and `schema.index_workers`. That is 32 with four sites and the defaults. |
| lagproof on the source | The same, but during the initial copy the last term is `copy.workers` + 1 for each target. That is 51 with three targets. |
| The application on a target, with `gateway.pool_mode: session` | As many as it has on the source when `check` runs. Leave room for its peak. |
| The same, with `gateway.pool_mode: transaction` | `gateway.pool_size` for each gateway. |

These are upper bounds. A local copy of 345 MiB to three targets used at most 34 on the source and 25 on a target (one run).
