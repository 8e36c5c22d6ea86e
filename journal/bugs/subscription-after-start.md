# A subscription wrote through the fence of the old primary

Found by the cutover tester, a model.

**Symptom.** A subscription was created after `start`. The cutover succeeded, the old primary committed 100 subscribed rows, and repair removed them.

**Cause.** PostgreSQL's apply worker fires no statement trigger, and only `check` looked for subscriptions.

**Fix.** An enabled subscription on any copy blocks a cutover, and the source looks again behind the closed fence before it votes. The fence
refuses a statement that leaves a subscription enabled, like other DDL. A superseded primary disables its subscriptions.

Refusing them on the open primary was rejected: their rows replicate correctly there, and a `CREATE SUBSCRIPTION` that fails in an
event trigger leaves its slot on the publisher.

**Cost.** Two catalog queries before the vote.

**Tests.** `TestCutoverLeavesNothingThatCommitsThroughTheFence`, `TestSourceDoesNotVoteWithAPreparedTransactionOrASubscription`.
