# A fenced copy that reports itself as read-only

## Problem

A connection string with several hosts and `target_session_attrs=read-write` selected a fenced copy, whose writes then failed.

## Decision

libpq decides by `default_transaction_read_only`. The agent of a replica sets it with `ALTER DATABASE`, and the target resets it at the start
of an attempt and again when it becomes ready. `ALTER SYSTEM` would reach open sessions too, but it affects every database, needs a superuser,
and would put a reload into the pause.

| Obstacle | Answer |
|---|---|
| `lagproof.bypass_fence` and the emergency SQL would need another `SET`. | Superusers are exempt. Only a superuser can exempt them, so a restricted role sets nothing; the first version did, and broke the bypass. An application that connects as a superuser therefore still selects a replica. |
| The roles' synchronization would remove the setting, or copy it. | lagproof spells its values `YeS` and `nO`, which PostgreSQL stores as written. A table that recorded them would be lost with schema `lagproof`. |
| Gateways log in to the target before it opens. | They already give such a login the defaults of the session that it continues. |
| A direct session that began on a replica stays read-only after the opening. | Documented. |

## Wrong guess

A target's fence stays in phase `ready` after an abort, so the first version never set the value again after a rehearsal.
