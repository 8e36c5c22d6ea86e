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
