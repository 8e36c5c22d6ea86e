# A returning replica fenced the promoted primary

Found by the core tester, a model.

**Symptom.** A replica followed an isolated primary into generation 3, while a promotion began generation 2. When the
replica was added again, the intact new primary was fenced, or abandoned its generation.

**Cause.** A promotion skipped the positions that the lost primary could have used, but not its generation numbers, and a
follower with a later generation counts as proof of a loss. The recovery also judged by the anchor and the tail that the
leader had read before it began to capture, possibly days earlier.

**Fix.** A promotion skips 50 generations, as many as fit into the positions that it skips. The leader reads its state
again before a recovery.

**Cost.** The generation in `status` jumps by 51 at a promotion. A promotion by an earlier release keeps the risk.

**Test.** `TestPromotionFollowsTheGenerationsOfTheIsolatedPrimary`.
