# Naming the bottleneck

**Problem.** A capped link, a table lock and a pause gave the same text at 63c854af, without a trend.

**Design.** Each node reports the last 5 s of its stages, so a single `status` call needs no history. The diagnosis starts at
the stage that the copy waits for, and moves upstream while a stage waits for input. The trend is the commit time that a
replica passes in one second, which needs neither a second call nor synchronized clocks, and includes a slow capture.

| First attempt | What it showed | Change |
|---|---|---|
| The largest use of the load stage names a copy's bottleneck | `load/processors` under a 4 MB/s link and `transfer/link` under `copy.rate`. Loaders exist only while they load, so they are always busy. | Compare the number of chunks being loaded (0.3) with those in transfer (8). Both cases then had the right name in every sample after the first 2 s. |
| A wait that no backend explains is `database` | `scrub/database` with 8.2 goroutines waiting and 0.6 backends active, on three overloaded processors | It is `processors` if the node's threads wait in the run queue. |
| A stage's bar divides the time of all its goroutines | An applier stuck in one statement was drawn 85% idle, because later batches wait for it. | A bar is full once one goroutine is busy on average. |
| The link limits if the applier waited for input for half of the window | A screenshot showed `link` for a lock that was 2 s old, with `cutover.max_lag` at 1 s. | The threshold shrinks with a lag that is shorter than the window. |
| An idle stage is `database` | A wrong name for the first seconds after a copy | No name without evidence. |

**Not solved.** After a 40 s break on a 1.5 MB/s link, the lag grew for 14 s and then fell from 45 s to 0 in 10 s, so `status`
said "not catching up" for those 14 s. The suspected cause is the striped stream, which delivers nothing until its earliest
chunk is complete. Leaving a stall out of the window was rejected: it would report long transactions as a falling lag.
