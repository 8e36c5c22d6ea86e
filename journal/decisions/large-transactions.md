# Large transactions before their commit

## Problem

After a transaction of 2 million rows, the next verdict took twice as long as the transaction itself, and every later write waited. Five stages ran one after another once it
had committed: the store replayed its spool into the log, the replica received it, converted and wrote it on one connection, and its hasher replayed a spool of its own.

## Options

| Option | Verdict |
|---|---|
| Overlap the stages after the commit | Cannot go below the write itself, which takes at least as long as the source's statement. We kept only conversion beside the previous write. Serving a partly logged transaction would change what a witness and a promotion may rely on, and previews make it needless. |
| Log the uncommitted blocks, with positions assigned at the commit | Stream blocks depend on the reader's memory limit, so two stores would no longer produce the same log. Every stored format would change. |
| Several connections for one transaction | Its parts would become visible at different times. |
| **Previews beside the log, checked against it** | Chosen. A wrong preview costs time only. |

Neither of the first three was built.

## Design

| Question | Decision |
|---|---|
| Disk | The spool holds chunks in the log's own encoding, compressed. A block is then two Zstandard frames, a header and that chunk, so the format is unchanged and nothing is encoded twice. |
| Transport | The log's stream, when it has no block to send. That gives the log priority, passes the relay, and sends nothing to a replica whose link is behind. A separate stream would have needed all three again. |
| Sending once | A block whose chunk the receiver holds is sent as that chunk's SHA-256. |
| Order | A chunk waits for the position that preceded it, as the feasibility study found. |
| Deadlocks | A monitor rolls back whenever any backend waits for the transaction. We predict no conflict, so DDL, repair and slot creation need no rule of their own. It ignores the temporary slots of restart points, which would have ended every long speculation. |
| Proof | The applier hashes the decoded changes that it writes, and the log's. Comparing the compressed chunks would save 0.4 µs a row, but would depend on equal boundaries. |
| A mismatch | The pipeline restarts and reads the transaction again, which needs no copy of the skipped changes. |
| Savepoints | The newest MiB is never previewed, so the rollback of one row's subtransaction costs nothing. A longer one starts again. A savepoint for each chunk would overflow the replica's subtransaction cache. |
| The server's stream blocks | 8 MB instead of 64, so that a block delays short transactions by about 50 ms instead of 400. Both are estimates from the decoding rate. |

## Statements for dense keys

The server's processor time in µs for each row: PostgreSQL 15, 3,500 rows of 230 bytes a statement, two runs.

| Form | Update | Delete |
|---|---|---|
| The source's statement | 3.2, 4.0 | 0.6, 0.8 |
| One index descent for each row | 5.1, 5.6 | 2.1, 2.1 |
| **Range and hash join**, or the range alone for a delete | 4.2, 4.3 | The source's statement |
| Range and array subscripts, with text in one `bytea` | 3.7, 4.0 | |
| The same with a `text[]` that we expected to stay expanded | 12.9, 13.7 | |

Subscripts need keys without gaps and another input form for text and NULL, so we chose the join. Every column is assigned, because the log does not say which ones changed.

## Hashing

The replica's WAL is decoded while the transaction is written, which is 2.3 to 2.7 µs of the walsender for each row. The digests are computed after the commit. With a source slowed so that the replica kept up,
a million rows were visible after 0.7 to 0.8 s and verified after 1.6 to 1.8 s, on four cores. Of that last second, row hashing is 0.6 s of processor time, which already runs on all cores. The rest changes the trees,
and cannot precede the checkpoints in between. Hashing early would thus save about 3% of an unpaced source's time, and a stale table definition could then give a false digest. We did not build it.

## Result

`batch_delays_replicas.sh` gave **0.29** in one run on a 32-core host, against 2.0 before. On four cores, which its three replicas saturate, it gave 1.39 against 3.65.

The time to the next verdict over the source's time, with a million rows and one replica, in three alternating runs. Every process shared four cores of a busy machine, so these
are upper bounds. The later build also has the digest index's parallel hashing. A checksum of the rows matched after each run.

| Transaction | 9ef99f54 | With previews |
|---|---|---|
| Insert | 2.40, 2.26, 1.85 | 1.63, 0.55, 0.85 |
| Update of consecutive keys | 2.35, 2.80, 2.38 | 1.15, 0.75, 0.81 |
| Update of random keys | 2.16, 1.88, 1.77 | 0.61, 0.49, 0.49 |
| Insert of 16,666 rows of 19 kB, whose generation is slow | 0.43, 0.31, 0.29 | 0.21, 0.11, 0.13 |
| Delete | 4.42, 5.68, 4.37 | 2.39, 2.15, 2.58 |
| Four updates in undecoded WAL, from the start of the stores | 2.38, 2.40, 2.61 | 1.99, 2.30, 2.38 |
| The same directly after another large update, which the slot must read again | 3.91, 2.90, 2.64 | 2.80, 2.75, 3.10 |

The slowest short transaction during each took 0.3 to 1.0 s to become visible before, and 0.2 to 1.2 s after. A transaction with 3 GB of row text left each agent below 700 MB, and delayed a short one by 1.6 s.
The first version, which wrote each chunk as a statement of its own, gave 0.69 for the insert and 0.99 for the update.

## What stands in the way

- A consecutive delete takes the source about 1.5 µs a row, and each of the two walsenders as long again. A later timeline of 1.5 million rows on five busy cores
  had 1.55 s on the source and the verdict 5.3 s after the commit. The primary's walsender used a full core for 4.5 s, or 3 µs a row, and the replica kept up with it. The digests took the last 2 s.
  That walsender alone gives 1.9 times the source's time. Half of its time is `send`, and a quarter the transmission of packets, so better pacing could not reach 0.8 either.
- The transactions of a backlog are written one at a time. Starting a later one early is safe under the same monitor if no DDL lies between them, but on a busy table some short
  transaction in between always needs one of its rows. Keeping each chunk's position in the log would restore the source's concurrency.
- After the commit, the store and each replica still decode every change once, for 0.2 and 0.45 µs a row.
- A restart of capture starts a preview again, although its chunks would be the same.
