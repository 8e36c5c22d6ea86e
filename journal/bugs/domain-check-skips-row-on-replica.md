# A domain's check made replicas skip a row

## Found by

Recorded as a limit in the manual, and reproduced by the tester of the known limits, a model.

## How it showed

A domain checked the hour of a `timestamptz`. A row that was valid in the client's time zone failed in UTC, so replicas
showed half of its transaction, and repair failed too.

## Cause

Only a table's check constraints could be suspended for a row that the primary had accepted.

## Fix

If suspending the table's checks does not help, the applier and repair also suspend the domain checks that depend on
more than the value. They change `pg_constraint.contype` and restore it in the same transaction.

## Cost and limits

It needs a superuser, and the initial copy still stops at such a row. A row that an immutable check rejects is still
quarantined.

## Test

`TestRowsThatOnlyThePrimarysSessionAcceptsAreApplied` in `internal/replica`.
