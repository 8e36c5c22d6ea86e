# Sending the log out of the primary's site once

## Problem

Three replicas each read the log on one TCP connection, which carries at most its send buffer (4 MiB by default) per round
trip. Nothing moved while an applier was blocked, and after a block of 20 to 40 s a stream stayed silent for 3 to 7 s.

## Options

| Decision | Option | Assessment |
|---|---|---|
| Buffer | A durable log store in every region | Not built. Its segments would outlive the history that they belong to. |
| | A volatile buffer in the agent, discarded at each epoch (chosen) | It behaves like a slow network. The stores still decide every resync and divergence. |
| Transport | Larger socket buffers | Capped by a kernel setting that a node cannot change. |
| | Chunks in rotation over eight connections | Not built. At low rates every connection would idle and restart its congestion window. |
| | One connection, which overflows to seven more (chosen) | |
| Fallback | Read directly whenever the relay lags | Not built. A saturated uplink looks the same, and would then carry three copies. |
| | Probe the direct route and compare rates (chosen) | A pure state machine, tested on nine simulated networks. |
| Full buffer | Stop reading the socket | The first version. We suspect TCP's zero-window backoff behind the silence above, but did not trace it. |
| | Disconnect after 500 ms, and reconnect when there is space (chosen) | |

The relay serves a replica only if that replica's last transaction is in its buffer, so two histories cannot be joined.
A promotion also reads the buffers, which can hold transactions that no applier has received.

## Results

With three blocked appliers, of which two can reach only the relay, all three buffer the whole log, and the store sends it
once within 20% (`TestLogLeavesThePrimarySiteOnceWhileAppliersAreBlocked`). Throughput on separate hosts is not measured here.
In one run of `LogLink` on a busy machine, at 20 MB/s and 30 ms, the log used 96.5% of the link and left the site 1.14 times.

We expected the policy to leave a relay with 80% of the write rate within 12 s, and blamed repeated returns when the simulation
gave 20 s. A longer bypass changed nothing: the lag needs those 20 s to reach the 4 s window.

## Costs

Two replicas lag by one more hop. While the relay is down two copies leave the site, and during a cutover three.
The initial copy still reads the log directly.

## Details omitted from the manual

### Path to the replicas

The log leaves the primary's site once. The agent of the first replica in the list of sites is the relay: it reads from a
store, and the other replicas read from it. List first the site with the best links. A stream between sites uses up to
eight TCP connections.

Each replica's agent reads ahead while its applier is blocked or paused. It keeps 32 MiB in memory and the rest in
unlinked files in its data directory, up to an eighth of `log.max_size` or a quarter of the free space, whichever is less.

A replica reads directly from a store when the relay is unreachable, delivers nothing for 1 s, or is measurably slower
than the direct route. It returns once the relay keeps up, and its log records each change. During a cutover every replica
reads directly, so the relay adds nothing to the pause.
