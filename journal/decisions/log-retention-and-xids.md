# Retention and transaction IDs at the design rate

## Problem

At 120,000 transactions/s the default cap of 64 GiB lasts two hours, and transaction IDs advance by 2^31 in five. A longer log would
have made `Snapshot.IsVisible` take an old transaction for a future one. Both follow from arithmetic; neither was observed.

## Retention

| Option | Assessment |
|---|---|
| Delete when the free space falls below a reserve | Another program that fills a small disk would make every lagging copy resync. Today capture only waits. |
| Half of the log's size plus the free space, and at least 64 GiB (chosen) | Never deletes sooner than before. Several stores on one disk converge, each to the size of the free space. |

## Transaction IDs

pgoutput sends 32 bits. Capture adds the epoch from the server's next ID, which the slot's `catalog_xmin` keeps within 2^31.

| Option | Assessment |
|---|---|
| Store the plain 64-bit ID | An ID in an older block or digest index would read as one of epoch 0, and thus as visible in every snapshot. |
| A new segment version | Every stored segment would need the epoch of a server that may be gone. |
| Store the epoch plus one (chosen) | Zero means unknown, and is compared within 2^31 as before. The block format already held varint differences. |

The cursor keeps 32 bits, because it only identifies a transaction together with its commit LSN and time.
