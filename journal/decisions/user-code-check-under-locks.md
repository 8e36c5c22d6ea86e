# Repair checks for user code under locks

## Problem

Repair loaded a table's definition, waited for its lock, and then read it as lagproof's role. An index that the owner committed during the wait
ran its function with that role's privileges.

## Options

| Option | Assessment (reasoned, not measured) |
|---|---|
| Always run as the owner | Each statement of 128 keys would add the catalog queries of `query_as_owner`. `FOR SHARE` would fail for an owner without `UPDATE`. An owner who forces row security still gets lagproof's role. |
| Lock first, then check (`catalog.LockUserCode`) | Chosen for repair. It is the protocol of `snapshot.Read`, and costs three round trips for each table of a batch. |

## Standbys

A standby replays DDL whatever advisory locks a reader holds. Reading every table there as its owner worked, but left the race for an owner who
forces row security, and missed the initial copy's reads. A standby does replay an `ACCESS EXCLUSIVE` lock, so its readers lock the view
`lagproof.standby_reader_lock`, and a transaction that may add user code locks it at its commit. Locking it at the statement would make
concurrent index builds exclude each other.

## Limit

Both locks need the event triggers.
