# Repair checks for user code under locks

## Problem

Repair loaded a table's definition, waited for its lock, and then read it as lagproof's role. An index that the owner committed during the wait
ran its function with that role's privileges.

## Options

| Option | Assessment (reasoned, not measured) |
|---|---|
| Always run as the owner | Each statement of 128 keys would add the catalog queries of `query_as_owner`. `FOR SHARE` would fail for an owner without `UPDATE`. An owner who forces row security still gets lagproof's role. |
| Lock first, then check (`catalog.LockUserCode`) | Chosen for repair. It is the protocol of `snapshot.Read`, and costs three round trips for each table of a batch. |

A standby replays DDL whatever advisory locks a reader holds, so its comparison always runs as the owner.

## Limits

The advisory lock needs the event triggers. A standby still reads a table as lagproof's role if its owner cannot read every row.
