# The capacity verdict of check

**Problem.** `check` said `ready` and "34s" for a source that wrote twice what its link carried.

| Rate of the log | Result |
|---|---|
| The WAL rate | Not usable: 3.0 MiB/s of WAL were 0.52 MiB/s of log. |
| pgoutput | It needs a publication, which can make the application's updates fail. |
| `test_decoding` in a temporary slot, compressed | Chosen. It predicted 536 KiB/s, and the log grew by 530 KiB/s. |

| Rate of a link capped at 1,465 KiB/s | Measured |
|---|---|
| One striped stream (c87e03fc) | 531 to 665 KiB/s, and a false error. It counts only the bytes that are in order. |
| Four independent streams, second half of 2 s | 1.4 to 1.5 MiB/s. A cap of 488 KiB/s gave 448 to 536, one of 19 MiB/s gave 19, and one of 98 KiB/s gave 72 to 176. |

At 98 KiB/s, one run in 14 had no arrival in the second half, and so no verdict on the link. The rate is now at least that
of the whole sample, which includes the initial burst that the test proxy allows: 100 to 208 KiB/s in 14 runs.

One run with the link of 1,465 KiB/s, 500 updates/s of 1,000 random bytes and 30,000 rows:

| | Predicted | Measured |
|---|---|---|
| Catching up after a break of 40 s | 26 s | 24 s |
| From `start` to a permitted cutover | 69 s | 41 s |

The probes of the targets' disks and apply rates were not compared with a target that they limit, nor any prediction with
the one-log test.
