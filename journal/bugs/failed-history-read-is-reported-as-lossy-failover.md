# One failed connection was reported as a lossy failover

Found by a model that read the failover monitor.

**Symptom.** If the read of the timeline history failed once after a failover, `status` warned of a possible loss for a day.

**Cause.** Each error counted as a switch at LSN 0, and the record of the standby's lag was then discarded.

**Fix.** The record stays, and the next poll reads the history again. A timeline that does not descend from the recorded one still counts as a loss.

**Test.** `TestFailedReadOfTheTimelineHistoryIsNoLossyFailover`.
