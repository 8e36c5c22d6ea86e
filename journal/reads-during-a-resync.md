# Reads during a resync

## Problem

A read endpoint admitted a transaction on an observation of `lagproof.position` that was at most 100 ms old, and the agent
waited 500 ms before a resync changed any row. P2 therefore depended on a clock: a gateway that stalled for longer between
the admission and the statement, or inside an open transaction, returned rows that were no prefix of the log.

## Options

| Option | Assessment |
|---|---|
| Check the state inside the client's transaction | The check is a query, after which `BEGIN ISOLATION LEVEL` fails. One query string can also hold several transactions. Not built. |
| The agent terminates the readers' backends | It cannot tell a gateway's backends from others, and cannot signal a superuser's without being one. Not built. |
| Forward a response only within a lease on the last observation | Free in the common case, but the monotonic clock of a suspended virtual machine stops. Not built. |
| **Read a counter after each response, before forwarding it** | Chosen. It needs no clock. |

Reading the state again is not enough, because a whole resync can fit into one stall. The agent therefore advances the
sequence `lagproof.resync_count` after it has left `streaming` and before it changes a row. The gateway reads the sequence
before the state at admission. An equal value after the response proves that no row had changed when the server produced it.

A superseded primary leaves the log without changing a row. The independent check got one read from it just after its fence had closed, because the
count advanced only with the resync. The fence now advances it in its own transaction, through new storage, so that no admission can see the new count with the old state.

## Cost

Each response of a read endpoint waits for one more round trip to the site's own server, which concurrent sessions share.
It uses a connection of its own, because the monitor connection waits up to 100 ms for the applier's lock on
`lagproof.position`. The primary endpoint pays nothing. The 500 ms delay stays for gateways of the first release.
