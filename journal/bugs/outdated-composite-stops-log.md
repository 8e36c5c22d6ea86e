# An outdated composite value stopped the log

## Found by

Recorded as a limit in the manual, and reproduced by the tester of the known limits, a model.

## How it showed

A block stored a composite value that it had built before a change of an attribute's type. No later write reached a replica.

## Cause

PostgreSQL cannot output the value, so the walsender fails as in `oversized-row-stops-log.md`.

## Fix

The same. The first attempt missed this case, because the library's list of data exceptions lacks SQLSTATE 22P07; the class is
now recognized by its prefix.

## Cost and limits

As for an oversized row.

## Test

`TestValueThatCannotBeSentStopsTheStreamAsUndecodable` in `internal/changelog/capture`.
