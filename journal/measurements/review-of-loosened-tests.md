# Three groups of tests that were loosened or failed by chance

A developer, a model, compared each with what the manual promises.

**The standby tests of the initial copy were too weak.** They wait 10 s for a standby instead of 100 ms, so that the machine's speed
does not decide which server supplies a chunk. No test then checked the manual's 100 ms, or that a failed standby is tried again within
a minute. `TestDefaultTimeoutAcceptsOnlyAStandbyWithin100Milliseconds` and `TestFailedStandbyIsSkippedForAtMostAMinute` now do, on a
virtual clock. `TestCopyContinuesOnThePrimaryAfterAChunkExceedsTheBuffer` also passed without any limit on the buffer; it now
requires that the limit of twice `copy.chunk_size` was reached.

**The replica and coordinator tests that failed under overload are unchanged.** They failed at load averages of 100 to 200 on 32 cores,
the former at the login timeout of 3 s. No assertion was loosened for that, and the manual promises no timing there. The
[coordinator's failures](../decisions/coordinator.md#timeouts-on-an-overloaded-machine) were not reproduced or traced again.

**The regression suite through the gateway is compared byte for byte,** except for two IDs in one row. Two query plans once differed
under load. The two runs use separate clusters, where any open snapshot can keep `VACUUM` from marking pages visible; that is the
likely cause, and it is not proven. Masking plans would also hide a planner setting that the gateway lost, so the comparison stays. It runs
only under `make regress`. The first drain of 2,000 partitions misses a goal for speed, as `docs/benchmarks.md` says; it breaks no promise.
