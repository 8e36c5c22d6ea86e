# CopyDone messages grew the gateway's memory

Found by the gateway tester, a model. 20 MB of CopyDone messages outside `COPY` took 475 MB.

## Cause

Each added an entry that no response removed.

## Fix

The preceding request counts them.

## Cost

None.

## Test

`TestIgnoredCopyMessagesTakeNoMemory` in `internal/gateway`.
