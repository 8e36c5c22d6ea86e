# A repeated concurrent index build got another name on replicas

## Found by

A tester of the previous release, a model.

## How it showed

A failed `CREATE UNIQUE INDEX CONCURRENTLY` kept its generated name on the primary. After the retry, dropping the
invalid index dropped the replicas' valid one.

## Cause

A replica adopts the primary's names for the tables that the statement holds a lock on. A concurrent build has released
its lock when the event trigger fires.

## Fix

The table of a created index is always described.

## Cost and limits

None.

## Test

`TestRepeatedConcurrentIndexBuildKeepsItsGeneratedName` in `internal/schema`.
