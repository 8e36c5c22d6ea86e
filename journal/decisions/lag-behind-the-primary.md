# Lag includes capture

**Problem.** Lag was measured against the head of the log. With capture stopped for 15 s, `status` showed a lag of 0, which is
what an operator reads before `promote`.

| Option | Why not |
|---|---|
| The head's age by the caller's clock | A skewed clock gives a false lag. It remains as the test for an unknown lag when no marker is recent. |
| The slot's distance in WAL bytes | It includes other databases, and gives no time. |
| Wait for each marker in the log | A marker that is lost with the slot never arrives. |
| The server's time of the latest marker | On an idle primary the lag would be 1 s whenever a marker is in flight. |
| The server's time of the last marker but one | Chosen. It costs one query a second, and understates the lag by up to 2 s. |

A difference of positions of at least the stride between generations is reported as an unknown number of changes. No log
retains that many, and the rule also works for a copy whose generation is not known.

**The dashboard** waited 3 s for a silent node in every overview, and allowed the next one twice that. It now waits 300 ms for
a node whose previous call timed out, and a positive answer expires 2.5 s after its request began.
