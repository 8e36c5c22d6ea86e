# A row that PostgreSQL cannot send stopped the log

## Found by

Recorded as a limit in the manual, and reproduced by the tester of the known limits, a model.

## How it showed

After an insert of a 540 MB `bytea`, no write to any table reached a replica until an operator dropped the slot.

## Cause

The walsender fails at that row on each attempt, and the log store retried without end.

## Fix

A data or size error in the output plugin's callback for a row now starts a new generation of the log, as a lost slot does. The
resync brings the gap's other rows. The log store's own search for the row is gone, because the scrub names it.

A publication cannot omit the table afterwards, because decoding reads the catalog as of the change. Skipping only the transaction
would also lose its other rows, and so needs the same resync. A size check of each written row would slow every write.

## Cost and limits

Each such row costs a resync, which ends only once the row is corrected. Until then the replicas receive all other writes, but serve
no reads, and there is no match.

## Test

`TestOversizedRowStopsNoOtherTableAndIsNoDamage` in `test/e2e`.
