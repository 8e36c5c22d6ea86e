# Roles and database properties

## Problem

Roles are outside the log and fire no event trigger. Targets mirrored the roles that lagproof had created, but the original
source adopted only passwords and login attributes, and nothing compared the rest. A rollback therefore undid REVOKE,
DROP ROLE and ALTER DATABASE SET, and the source's old state then spread to every region. Where `pg_authid` is unreadable,
it also restored a replaced password. Each kind of property had its own planning function, and removals had a table of undo statements.

## Options

| Option | Assessment |
|---|---|
| The source mirrors the new primary | A managed target cannot hold SUPERUSER or some memberships, so the mirror would strip them from the source. Not built. |
| The source adopts nothing, and every difference blocks | Safe, but a rollback is an emergency, and would then need manual work for each change. Not built. |
| The source's own state at cutover is the base of a merge | Differences that were accepted at cutover would look like changes. Not built. |
| **A merge whose base is the new primary's state when it was last a replica** | Chosen. Only what changed on the new primary moves. |

## Design

Both copies are flattened into named properties, each with a value and the statements that set and remove it. One function
lists the differences, one decides which are adopted, and one decides which of the rest block. The property's name is also the name
that an operator accepts. `lagproof.access_baseline` holds digests only. A change that could not be applied stays out of the base,
so it is tried again and stays named. Without a baseline, as after an upgrade, nothing counts as changed and every difference is named.

Acceptances outlast cutovers, so the condition for passwords has the epoch in its name.

## What we got wrong first

- Following DROP ROLE on the source for every role. An administrator who removes the copied replication role from the new primary
  would have locked out the source's standby. Roles with another use on that server are now named instead.
- Clearing a dropped role's password. It cannot be restored, and NOLOGIN suffices.
- Refusing every synchronization while the primary's fence is closed. The cutover repeats the comparison behind the fence, so only
  the periodic one stops.
- For `rds_iam`, leaving the copied role after creating it. From version 16 the creator's membership is granted by the bootstrap
  superuser and cannot be revoked. lagproof instead withholds a grant that would make it a member of one of the server's own groups.

## Details omitted from the manual

### Roles

Every 5 seconds and before a cutover, each replica adopts the primary's roles and compares what remains. How much it
adopts depends on where a role came from.

| Role on this copy | Behavior |
|---|---|
| Created by lagproof | It follows the primary in everything. |
| Of the original source | It adopts the changes that are made on the new primary, so a rollback keeps them. If the role is also used in another database, it adopts only a password and login attributes. A superuser or replication role adopts nothing. |
| Already on the target before `start` | It only joins the roles that lagproof created, and gets its grants and settings in this database. |

A role that was dropped on the primary loses `LOGIN`, its other attributes and its memberships, but it is not dropped,
because it can own objects in other databases.

Each remaining difference blocks a cutover to that copy until you remove it or accept its name, such as
`role:clerk:member_of:billing_admin`. These do not block: lagproof's own role, a superuser or replication role that both
servers had, a role that only a target had before `start`, a membership of a role that lagproof did not create if it gives no
privilege in this database, and settings that affect only performance or logging. Two passwords are equal only if their
stored verifiers are, so a password that was set separately on each server must be accepted.

PostgreSQL fires no trigger for a role, so only a gateway can refuse `CREATE ROLE` or `GRANT role`. On the current primary a direct client's
statement takes effect everywhere, whatever the session's epoch. On an old primary it reaches no other copy, and blocks the rollback.
