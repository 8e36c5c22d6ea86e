# Dashboard and cluster metrics

## Problem

The admin API requires a client certificate from a private authority, which a browser does not have. The page shows
keys, so it cannot be public.

| Option | Result |
|---|---|
| Import the operator's certificate into the browser | Several manual steps, and the browser could then call every mutating endpoint. |
| Serve the page from a node, with a token | A certificate warning at each visit, a long-lived secret, and an address that fails with its node. |
| **The command serves the page on loopback and calls the admin API** | Chosen. Nodes get no second kind of authentication, and the secret ends with the command. |

Plots need history from before the command started, and alerts need a cluster-wide view, so the coordinator nodes
sample the status: every 10 s, and every second while a page is open.

## Unknown is not healthy

- An isolated coordinator node sees every other site as unreachable. Without a quorum it therefore exports no cluster
  metrics, and the page prefers another node.
- The lag of an unreachable copy has no series and leaves a gap in the plot, instead of reading 0.
- The first screenshot showed a green tick beside an unreachable site under "can become primary": a site that does not
  answer reports no blockers of its own. The tick now also requires that nothing blocks the cutover.
- The first promtool test omitted `interval`, and alerts fired during the healthy hour. The test caught that only because
  it asserts silence before the fault as well as every alert after it.

## Behind is not unreachable

With 30 s of delay into a site, the page and the metrics showed its copies as unreachable while they were applying the
log. A status call needs a TLS handshake and a request, so at least two round trips, and it ends after 3 s.

| Option | Result |
|---|---|
| A longer timeout | One dead node would delay every status by that long, and no value covers every delay. |
| Keep each call open across samples | By the client's idle timeouts (5, 40, 320 s) the first answer would come after about 105 s, and a one-shot `status` gains nothing. |
| A stream of reports from every node to every coordinator | Permanent traffic from hundreds of nodes, and again nothing for `status`. |
| **Use what the verifier knows** | Chosen. It already holds a stream from each replica, with a message at least every 2 s, and a stream is indifferent to delay. |

If the call times out while that stream is alive, the copy's state, position and lag come from its last checkpoint, and
the other silent nodes of the site count as unknown instead of down. A refused connection or a silent stream is still
unreachable. Two limits remain: a slow link to the primary site itself reads as unreachable, and so does a sudden long
delay of the replica's outgoing data until the stream has reconnected.

The opposite error existed too: a copy whose PostgreSQL server was down read as "behind; wait for it to catch up",
because its agent answered. The agent now reports a failure to connect, and the copy is unreachable.

## Time of `status`

`status` read the topology and then called the nodes. It now does both at once, and cancels the calls to a site that
turns out to be retired. Against 264 stub nodes behind an 80 ms round trip, on two cores, five alternating runs took
0.59 to 0.64 s before and 0.35 to 0.46 s after. The remaining time is the TLS handshakes: 0.45 s of CPU time.
