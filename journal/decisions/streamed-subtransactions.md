# Aborted subtransactions in streamed transactions

## Problem

pgoutput streams a large transaction before it commits, including subtransactions that later roll back. The protocol
reports those with Stream Abort, and the plan was to truncate the spool file on that message.

`reorderbuffer.c` sends the abort only for a subtransaction marked as streamed, and `ReorderBufferMaybeMarkTXNStreamed`
marks one only if `nentries_mem != 0`. We suspected that a subtransaction that was spilled to disk and read back has no
entries in memory by then. Spilling is routine after a reconnection, because the server cannot stream until it reaches
the reader's start location.

## Evidence

`TestSubtransactionSpilledBeforeStreamingIsOmittedAfterAbort` writes 20,000 rows under a savepoint, reconnects the
reader, writes 20,000 more under a nested savepoint, and rolls both back. With temporary tracing, both 15.18 and 18
streamed rows of both subtransactions and sent Stream Abort only for the nested one. A reader that trusts the protocol
would commit the outer savepoint's rows. Replicas and the primary's hasher read the same log, so their trees would all
agree; only a scrub of the primary would have noticed.

## Options

| Option | Verdict |
|---|---|
| Trust Stream Abort | Wrong rows, as above. |
| Turn streaming off | Correct, but the primary's disk holds the spill, and nothing is sent until the commit. |
| Ask the commit log at replay (chosen) | Correct whatever is sent. |

At Stream Commit, capture reads the spool in 4 MiB windows and calls `pg_xact_status` once per window for the
subtransactions in it. A transaction without subtransactions needs no query. No index of subtransaction offsets is
needed either, so memory stays bounded with millions of them. The query also compares `pg_postmaster_start_time`,
because a server that took over could have reused the XIDs. The cost is that rolled-back rows occupy the spool until the
transaction ends.

Relation messages needed a second rule. Applying a spooled one at replay could replace a newer description, when the
table was altered after the subtransaction released its lock. The connection's cache therefore takes them in arrival
order, and each replay uses a private cache.

Since [large-transactions](large-transactions.md), the spool holds decoded changes, and a Stream Abort that does arrive removes them at once. The check at the commit remains.
