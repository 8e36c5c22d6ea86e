# Journal

Each record describes the code of its time, with the options that failed. The [manual](../README.md#documentation)
describes today's. `bugs/` has one record for each fault, named after its effect.

## Decisions

| Record | Subject | State |
|---|---|---|
| [adoption](decisions/adoption.md) | Adopting a seeded target | |
| [apply-without-cliffs](decisions/apply-without-cliffs.md) | Ordering a batch's writes to avoid unique violations | Partly replaced by [batch-growth](decisions/batch-growth.md) |
| [batch-growth](decisions/batch-growth.md) | The size of a batch during a backlog and under an old snapshot | |
| [bottleneck-diagnosis](decisions/bottleneck-diagnosis.md) | Naming the bottleneck | |
| [bulk-copy-pipeline](decisions/bulk-copy-pipeline.md) | The initial copy as one pipeline | Partly replaced by [relay-on-every-target](decisions/relay-on-every-target.md) |
| [cache-warming](decisions/cache-warming.md) | Warming the target's cache | |
| [capacity-check](decisions/capacity-check.md) | Checking connections, slots and versions | Partly reversed: `check` now makes a trial restore |
| [capacity-verdict](decisions/capacity-verdict.md) | The capacity verdict of check | |
| [capture-readers](decisions/capture-readers.md) | Which readers capture uses | |
| [catalog-fingerprint](decisions/catalog-fingerprint.md) | Checking the catalog at each checkpoint | |
| [certificate-revocation](decisions/certificate-revocation.md) | Revoking a reissued certificate | |
| [configuration-errors](decisions/configuration-errors.md) | Line numbers in configuration errors | |
| [consumer-slots](decisions/consumer-slots.md) | Moving other consumers' slots | |
| [coordinator](decisions/coordinator.md) | Coordinator: embedded etcd behind the node RPC | |
| [copy-across-ddl-and-lost-snapshots](decisions/copy-across-ddl-and-lost-snapshots.md) | The initial copy across DDL and lost snapshots | |
| [copy-identity](decisions/copy-identity.md) | Checking a database's identity on every connection | |
| [copy-on-saturated-hosts](decisions/copy-on-saturated-hosts.md) | The initial copy on saturated hosts | |
| [copy-relay](decisions/copy-relay.md) | Sending bulk data out of the source site once | Replaced by [bulk-copy-pipeline](decisions/bulk-copy-pipeline.md) |
| [copy-time-estimate](decisions/copy-time-estimate.md) | The time left of a copy | |
| [copy-timeline](decisions/copy-timeline.md) | What a permitted cutover waits for | |
| [cutover-backlog](decisions/cutover-backlog.md) | The backlog of a cutover | |
| [cutover-hooks](decisions/cutover-hooks.md) | Where a pooler's hooks run | |
| [cutover-protocol](decisions/cutover-protocol.md) | Switching all shards atomically in three round trips | |
| [dashboard](decisions/dashboard.md) | Dashboard and cluster metrics | Partly replaced by [dashboard-source](decisions/dashboard-source.md) |
| [dashboard-source](decisions/dashboard-source.md) | The dashboard asks the nodes itself | |
| [ddl-replication](decisions/ddl-replication.md) | Replicating DDL | Partly replaced by [resent-rows](decisions/resent-rows.md) |
| [dense-differences](decisions/dense-differences.md) | Reporting and repairing many differing rows by range | |
| [digest-index](decisions/digest-index.md) | The digest index | Partly replaced by [index-concurrency](decisions/index-concurrency.md) |
| [digest-lineage](decisions/digest-lineage.md) | Digests that survive ADD COLUMN and RENAME | |
| [epoch-fence](decisions/epoch-fence.md) | Refusing the writes of an old epoch inside PostgreSQL | Partly replaced by [fence-shortcut](decisions/fence-shortcut.md) |
| [fence-shortcut](decisions/fence-shortcut.md) | Reducing the fence's cost for each write | |
| [framework-migrations](decisions/framework-migrations.md) | Schema migrations as frameworks send them | |
| [gap-fill](decisions/gap-fill.md) | Logging the rows of a gap | |
| [gateway-cancel](decisions/gateway-cancel.md) | Cancel requests for statements that the gateway delayed | Partly replaced by [gateway-commit-proof](decisions/gateway-commit-proof.md) |
| [gateway-commit-proof](decisions/gateway-commit-proof.md) | How the gateway proves a commit | |
| [gateway-pool-modes](decisions/gateway-pool-modes.md) | One server connection for each client | |
| [gateway-reset](decisions/gateway-reset.md) | State that survives DISCARD ALL | Partly replaced by [gateway-transaction-mode-cost](decisions/gateway-transaction-mode-cost.md) |
| [gateway-server-choice](decisions/gateway-server-choice.md) | Gateway: choosing the server | |
| [gateway-session-state](decisions/gateway-session-state.md) | Gateway: session state under transaction pooling | Replaced by [gateway-pool-modes](decisions/gateway-pool-modes.md) |
| [gateway-transaction-mode-cost](decisions/gateway-transaction-mode-cost.md) | The cost of a change of client in transaction mode | |
| [hashing-beside-the-copy](decisions/hashing-beside-the-copy.md) | Hashing beside the initial copy | Partly replaced by [copy-on-saturated-hosts](decisions/copy-on-saturated-hosts.md) |
| [health-check](decisions/health-check.md) | Permanent errors and /healthz | |
| [index-build-and-slot](decisions/index-build-and-slot.md) | An index build and the replica's slot | Partly replaced by [index-builds-beside-apply](decisions/index-builds-beside-apply.md) |
| [index-builds-beside-apply](decisions/index-builds-beside-apply.md) | Index builds beside apply | |
| [index-check-miss-rate](decisions/index-check-miss-rate.md) | The index check repeats amcheck until a miss is improbable | |
| [index-concurrency](decisions/index-concurrency.md) | The feed and the scrub beside each other in the digest index | |
| [initial-copy](decisions/initial-copy.md) | Merging chunks with the log during the initial copy | Replaced by [bulk-copy-pipeline](decisions/bulk-copy-pipeline.md) |
| [lag-behind-the-primary](decisions/lag-behind-the-primary.md) | Lag includes capture | |
| [large-transactions](decisions/large-transactions.md) | Large transactions before their commit | |
| [limits-of-the-design](decisions/limits-of-the-design.md) | Six faults that remain by design | Partly reversed: a target that lacks the primary's data checksums now blocks a cutover |
| [local-cluster](decisions/local-cluster.md) | The local cluster | |
| [log-block-delay](decisions/log-block-delay.md) | How long a change waits for its block | |
| [log-relay](decisions/log-relay.md) | Sending the log out of the primary's site once | |
| [log-retention-and-xids](decisions/log-retention-and-xids.md) | Retention and transaction IDs at the design rate | |
| [log-store-takeover](decisions/log-store-takeover.md) | Log store takeover without assigning a position twice | |
| [managed-services](decisions/managed-services.md) | Managed services without access to one | |
| [mismatch-localization](decisions/mismatch-localization.md) | Localizing a mismatch | Partly replaced by [dense-differences](decisions/dense-differences.md) |
| [multiset-hash-trees](decisions/multiset-hash-trees.md) | Additive hash trees | Partly replaced by [subleaves](decisions/subleaves.md) |
| [narrowed-promises](decisions/narrowed-promises.md) | Where the manual of fe3df62 narrowed a promise | |
| [no-ddl-without-a-slot](decisions/no-ddl-without-a-slot.md) | No DDL commits without a valid slot | |
| [node-rpc](decisions/node-rpc.md) | Calls between nodes | |
| [older-versions](decisions/older-versions.md) | PostgreSQL 13 and 14 | |
| [one-job-per-package](decisions/one-job-per-package.md) | One job per package, and what stays separate | |
| [one-protocol-version](decisions/one-protocol-version.md) | One protocol version on all nodes | |
| [one-rule-for-a-gap](decisions/one-rule-for-a-gap.md) | Which rows a resync may replace after a gap | Partly replaced by [gap-fill](decisions/gap-fill.md) |
| [pacing](decisions/pacing.md) | Pacing reads by the application's latency | Partly replaced by [pacing-with-many-connections](decisions/pacing-with-many-connections.md), [pacing-and-queues](decisions/pacing-and-queues.md) |
| [pacing-and-queues](decisions/pacing-and-queues.md) | Pacing an application whose requests queue | |
| [pacing-with-many-connections](decisions/pacing-with-many-connections.md) | Pacing and polling at 9,000 connections | |
| [package-layers](decisions/package-layers.md) | Package layers | |
| [parallel-decoding](decisions/parallel-decoding.md) | Decoding a replica's WAL as fast as it is written | Replaced by [capture-readers](decisions/capture-readers.md) |
| [pending-fences](decisions/pending-fences.md) | Starting beside long transactions | |
| [pipelined-apply](decisions/pipelined-apply.md) | Applying on several connections without losing the log's order | Partly replaced by [apply-without-cliffs](decisions/apply-without-cliffs.md), [batch-growth](decisions/batch-growth.md), [replica-wal-volume](decisions/replica-wal-volume.md) |
| [primary-continuity](decisions/primary-continuity.md) | A primary must prove that it continues the log | |
| [primary-roll-forward](decisions/primary-roll-forward.md) | A primary that lacks logged transactions | Partly replaced by [primary-continuity](decisions/primary-continuity.md), [restore-to-a-recovery-target](decisions/restore-to-a-recovery-target.md) |
| [promotion](decisions/promotion.md) | Promotion after the loss of the primary site | |
| [read-ahead](decisions/read-ahead.md) | Reading pages ahead of the applier | |
| [read-only-replicas](decisions/read-only-replicas.md) | A fenced copy that reports itself as read-only | |
| [readiness](decisions/readiness.md) | Readiness of a cutover | Partly replaced by [acceptance-covers-later-value](bugs/acceptance-covers-later-value.md) |
| [reads-during-a-resync](decisions/reads-during-a-resync.md) | Reads during a resync | |
| [relay-on-every-target](decisions/relay-on-every-target.md) | Every target relays | |
| [repair-at-a-marker](decisions/repair-at-a-marker.md) | Repairing rows that keep changing | Partly replaced by [dense-differences](decisions/dense-differences.md) |
| [replica-wal-volume](decisions/replica-wal-volume.md) | The WAL that a backlog writes on a replica | |
| [resent-rows](decisions/resent-rows.md) | Rows that DDL stores without logical changes | |
| [restore-to-a-recovery-target](decisions/restore-to-a-recovery-target.md) | A restore to a recovery target waits for the operator | |
| [resync-evidence](decisions/resync-evidence.md) | What a resync may accept | Partly replaced by [one-rule-for-a-gap](decisions/one-rule-for-a-gap.md) |
| [role-synchronization](decisions/role-synchronization.md) | Roles and database properties | |
| [rolling-upgrade](decisions/rolling-upgrade.md) | Upgrading a running migration | Partly replaced by [one-protocol-version](decisions/one-protocol-version.md) |
| [rows-that-a-replica-rejects](decisions/rows-that-a-replica-rejects.md) | Rows that the primary accepts and a replica rejects | |
| [schema-comparison](decisions/schema-comparison.md) | Comparing expressions before a cutover | |
| [schema-transfer](decisions/schema-transfer.md) | Installation and schema transfer | Partly replaced by [pending-fences](decisions/pending-fences.md), [copy-across-ddl-and-lost-snapshots](decisions/copy-across-ddl-and-lost-snapshots.md) |
| [scrub-by-heap-page](decisions/scrub-by-heap-page.md) | The scrub reads heap pages, not key ranges | |
| [scrub-window](decisions/scrub-window.md) | The scrub's window and the shared buffers | |
| [sequences-in-the-pause](decisions/sequences-in-the-pause.md) | Thousands of sequences in the pause | |
| [server-monitor](decisions/server-monitor.md) | Monitoring slots and durability settings continuously | |
| [shared-write-log](decisions/shared-write-log.md) | One log of writes for all scans of a table | |
| [slot-restart](decisions/slot-restart.md) | Restarting a replica's hasher at peak load | Partly replaced by [capture-readers](decisions/capture-readers.md) |
| [slots-on-standbys](decisions/slots-on-standbys.md) | A failover keeps the slots | |
| [stage-accounting](decisions/stage-accounting.md) | Accounting for the time of each stage | |
| [staged-hold](decisions/staged-hold.md) | Holding long and overlapping transactions first | |
| [standby-seed](decisions/standby-seed.md) | Adopting a physical standby | |
| [statements-without-a-trigger](decisions/statements-without-a-trigger.md) | Large objects, role changes and EXPLAIN ANALYZE pass the fence | Partly replaced by [undecoded-data](decisions/undecoded-data.md), [read-only-replicas](decisions/read-only-replicas.md) |
| [stopping-sequences](decisions/stopping-sequences.md) | Stopping sequences on the old primary | Partly replaced by [sequences-in-the-pause](decisions/sequences-in-the-pause.md) |
| [storage-evidence-for-cutover](decisions/storage-evidence-for-cutover.md) | What a cutover needs to know about the target's storage | Partly replaced by [index-check-miss-rate](decisions/index-check-miss-rate.md) |
| [streamed-subtransactions](decisions/streamed-subtransactions.md) | Aborted subtransactions in streamed transactions | Partly replaced by [large-transactions](decisions/large-transactions.md) |
| [subleaves](decisions/subleaves.md) | Leaves that follow a table's size | |
| [table-locks](decisions/table-locks.md) | Locking a saturated table | Partly replaced by [pending-fences](decisions/pending-fences.md) |
| [table-selection](decisions/table-selection.md) | Changing the selection during a migration | |
| [undecoded-data](decisions/undecoded-data.md) | Large objects and unlogged tables | |
| [user-code](decisions/user-code.md) | Running a table's functions | |
| [user-code-check-under-locks](decisions/user-code-check-under-locks.md) | Repair checks for user code under locks | |
| [validate-constraint](decisions/validate-constraint.md) | VALIDATE CONSTRAINT on a replica | |

## Measurements

| Record | Subject | State |
|---|---|---|
| [backlog-rate](measurements/backlog-rate.md) | What limits a backlog of one-row transactions | |
| [baseline](measurements/baseline.md) | Baseline: v0.1.0 | |
| [bulk-copy](measurements/bulk-copy.md) | What the copy's pipeline gained, and what is left | |
| [chaos-test](measurements/chaos-test.md) | The chaos test | |
| [complete-benchmark-run](measurements/complete-benchmark-run.md) | Running every benchmark in one command | |
| [cost-of-the-correctness-fixes](measurements/cost-of-the-correctness-fixes.md) | What the fixes after fe3df62 cost | |
| [earlier-benchmarks](measurements/earlier-benchmarks.md) | The benchmark page before the final build | |
| [fault-check-of-gap-fill-and-objects](measurements/fault-check-of-gap-fill-and-objects.md) | Gap fills, sequences, late fences, large objects and pooler hooks under load and faults | |
| [fault-check-of-large-data-paths](measurements/fault-check-of-large-data-paths.md) | Large transactions, index builds, gaps and range repair under load and faults | |
| [fault-check-of-the-redesigns](measurements/fault-check-of-the-redesigns.md) | The redesigned paths under load and faults | |
| [final-fault-check](measurements/final-fault-check.md) | Chaos, planted bugs, histories and reproductions on the final code, and the eleven wrong answers | |
| [final-scenario](measurements/final-scenario.md) | The whole scenario on the final build, and where its time goes | |
| [full-size-after-the-redesigns](measurements/full-size-after-the-redesigns.md) | The full-size test after the redesigns | |
| [gateway-throughput](measurements/gateway-throughput.md) | Gateway throughput | |
| [many-tables](measurements/many-tables.md) | Draining thousands of tables | |
| [one-log-after-the-first-redesigns](measurements/one-log-after-the-first-redesigns.md) | The one-log test after the first redesigns | |
| [one-log-with-hashing-beside-the-load](measurements/one-log-with-hashing-beside-the-load.md) | The one-log test with hashing beside the load | |
| [pgcopydb](measurements/pgcopydb.md) | The comparison with pgcopydb | |
| [questions-for-the-last-load-tests](measurements/questions-for-the-last-load-tests.md) | Questions for the last load tests | |
| [rare-races](measurements/rare-races.md) | Finding rare races before CI does | |
| [review-of-loosened-tests](measurements/review-of-loosened-tests.md) | Three groups of tests that were loosened or failed by chance | |
| [scale-test](measurements/scale-test.md) | The scale test | |
| [separate-hosts](measurements/separate-hosts.md) | Benchmarks on separate hosts | |
| [slot-reading](measurements/slot-reading.md) | Reading a slot quickly | Partly replaced by [capture-readers](decisions/capture-readers.md) |
| [soak](measurements/soak.md) | The soak test | |
| [source-cost](measurements/source-cost.md) | The cost of the fence and of decoding | Replaced by [source-processor-time](measurements/source-processor-time.md) |
| [source-processor-time](measurements/source-processor-time.md) | The source's processor time on application workloads | |
| [test-concurrency](measurements/test-concurrency.md) | How many tests run at once, on 32 and on 8 cores | |
| [vote-with-many-sequences](measurements/vote-with-many-sequences.md) | The vote with 2,300 sequences | |
| [where-the-time-goes-63c854af](measurements/where-the-time-goes-63c854af.md) | Where the time goes at 63c854af | |
