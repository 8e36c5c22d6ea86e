# Pacing an application whose requests queue

## Problem

In the [one-log test](../measurements/one-log-after-the-first-redesigns.md) the slowest 1% of the application's requests went from 0.2 s
to 5.8 s during the copy, while pacing believed that it kept its bound. The load was open-loop and used most of the source. The record
of each second shows a throughput about 5% below the offered rate for a minute, and a queue in the clients that lasted four. All 800
sessions were then busy in a pause too, so the comparison of a pause with the reads saw only the 5%, which is within its tolerance.

## Options

A model of such a server (`queue_detector_test.go`), 2,000 cycles, with a link rate of 1,000 and a minimum rate of 20. Each cell has
the mean read rate and the longest queue. In the last column the application overloads the server by itself for 2.6 s in every 30 s.

| Option | 95% used; reads at the link's rate cost 20% | 95%; 100% | 88%; 50% | 70%; 5% | Own bursts |
|---|---|---|---|---|---|
| The comparison with a pause alone | 499, 130 s | 100, 131 s | 200, 0.7 s | 999, 0 s | 998 |
| Also drain at the minimum rate when the latency is 2.5 times the usual, then keep a ceiling of 0.6 times the earlier rate that grows 1% a cycle | 198, 0.4 s | 41, 0.4 s | 174, 0.6 s | 999, 0 s | **67** |
| Drain, without a ceiling (chosen) | 165, 0.4 s | 48, 5.6 s | 163, 0.6 s | 999, 0 s | 703 |

I expected the ceiling to win, as it does in congestion control. It takes every burst that ends by itself for proof that the reads
caused it, and the target database has bursts all day. It was never committed; it was a field of `queueDetector` and three lines.

The 5.6 s arise where the minimum rate leaves 3% spare, so that a drain outlasts its 25 cycles and the queue is taken for the
application's own. A lower tolerance was not tried: no fixed one suits a server whose spare capacity is unknown.

## The detector on real servers

In the [full-size test](../measurements/full-size-after-the-redesigns.md) the latency of a commit followed the standby's host, and often tripled with 400 of 563 sessions
idle. My model had no such noise. I replayed 400 s of each of the 16 sources' running statements:

| Condition for a queue | Time at the minimum rate, mean | On the seven sources whose clients waited over 1 s for under 4% of the time |
|---|---|---|
| The smoothed latency is 2.5 times the usual | 22% | 19% |
| And half of the sessions are in a transaction (chosen) | 10% | 4% |

With the second condition the model's longest queue grew from 0.4 to 0.51 s. Ending a drain later did not change that. Judging one cycle instead of a smoothed latency
brought it back under 0.5 s; the replay did not include that change.
