# Where the manual of fe3df62 narrowed a promise

A model listed 80 statements of that manual that limit a promise, and another compared each with the code and the manual.
"Fixed" names a file of this directory, and "Issue" a script in `test/knownbugs/testdata` that shows what remains.
"Scope" says why the statement breaks none of the [five promises](../../docs/guarantees.md) and none of the requirements on a
move: no write freeze, no false alarm from lag, no recopy after a break, no repair storm, and incremental hashing.
The comparison added 14 scripts, each run with and without its trigger. The other results rest on reading.

| Limit | Result |
|---|---|
| A destroyed primary site takes its unreplicated writes with it. | Issue: `limits/site_loss_loses_acknowledged_write`. |
| Durability depends on synchronous commits, a standby and an HA manager. | Fixed for a session's setting: `direct-asynchronous-commit-loss-is-undetected`. Issue: `restore/commit_made_asynchronous_after_write_is_lost`. Scope for `single_disk`: the operator declares that the disk is not lost, and a crash loses nothing. |
| The loss of a commit that no log store read goes unnoticed. | Scope: it needs a failover to a server that is not the synchronous standby, or one of the two direct commits in this table. |
| A primary that cannot be rolled forward waits for the operator. | Fixed for most backups: `primary-restored-without-slot-is-not-rolled-forward`. Open: `new-primary-restored-before-cutover-is-not-rolled-forward`. Scope otherwise: it refuses to guess, and the replicas keep the rows. |
| A roll-forward undoes an intended restore. | Scope: that restore would lose acknowledged writes. |
| A commit whose wait is cancelled reports success. | Fixed for gateways: `cancelled-commit-retry-on-other-gateway`. Issue: `restore/direct_cancelled_commit_is_lost`. |
| After `promote`, shards end at different times, sequences skip by an estimate, and lost DDL is undone by hand. | Issue: all follow from `limits/site_loss_loses_acknowledged_write`. Fixed in part: `promote-exhausts-sequence`, `lost-ddl-replayed-after-failback`. |
| `lost-changes` needs the lost site's disk and slot. | Issue: the same script; no other place has those writes. |
| Large objects, unlogged tables and excluded objects are not copied. | Issues: `cutover/large_object_on_primary_reaches_no_region`, `replay/new_unlogged_table_reaches_no_replica`. Scope before `start`, which refuses them, and for exclusions, which the operator chooses and reports list. |
| Tablespaces, publications, server configuration and other slots stay behind. | Scope: they describe a server, not the data. Those that change results block a cutover: `public-privileges-lost-at-cutover`. |
| `xml`, `regclass` and `SQL_ASCII` values can change or need correction. | Fixed: `copied-xml-differs-at-match`, `nested-xml-never-matches`. Issues: `repair/replicated_xml_differs_at_match`, `repair/dropped_regclass_is_false_mismatch`, `replay/undecodable_row_reaches_no_replica`. |
| The audit log and the topology depend on the nodes' disks. | Issue: `cutover/coordinator_disks_lose_earlier_audit_entries`. Fixed for a lost epoch: `emptied-nodes-forget-promotion`. Scope for the rest of the topology: it needs the loss of every disk of every node, and no row is lost. |
| Closed mismatches go with the disk of the primary's agent. | Fixed for the last 10,000: `agent-disk-loss-drops-closed-mismatches`. |
| An unreadable page is not quarantined. | Scope: it cannot be read, and its rows come from another copy. |
| Order holds only within a shard. | Scope: each shard is one database with one log, and no transaction spans two. |
| A replica is no prefix during its copy or resync. | Scope: it then reports no position and serves no reads. |
| An old snapshot can find no position, and a reader can be cancelled. | Scope: the reader gets no answer, never a wrong position. |
| A replica that skips or rejects a row advances all the same. | Fixed: `failed-ddl-is-passed-over`; it now reports no position. Issue: `replay/check_rejects_row_without_superuser`. |
| A replica's failover can lower its position. | Fixed with a synchronous standby: `replica-failover-rewinds-position`. Scope otherwise: the new server still reports its own exact prefix. |
| A replaced primary can serve stale reads. | Fixed: `gateway-reads-revoked-primary`, `gateway-reads-deposed-primary-without-synchronous-standby`. Issues: `limits/isolated_primary_accepts_gateway_write`, `clients/isolated_gateway_reads_deposed_primary`. Scope for a suspended machine with stopped clocks: its writes are still refused, and its position is exact. |
| `max_staleness` compares two clocks. | Scope: no promise bounds lag in time, and `min_position` reads no clock. Fixed for origins: `replication-origin-time-is-taken-for-lag`. |
| SQL can defeat a read endpoint's read-only mode. | Fixed: `function-defeats-read-endpoint`, `view-function-defeats-read-endpoint`, `do-block-defeats-read-endpoint`. Issue: `clients/computed_sql_defeats_read_endpoint`. |
| An old primary commits after `promote`. | Fixed once it has learned the epoch: `prepared-transaction-commits-after-revocation`, `unterminable-transaction-commits-after-revocation`. Issues: `limits/isolated_primary_accepts_direct_write`, `limits/isolated_primary_accepts_gateway_write`, `cutover/prepared_commit_passes_revocation_without_superuser`. |
| A restored old primary accepts writes. | Fixed: `restored-primary-accepts-direct-write`, `restored-primary-accepts-old-epoch`. Issue: `restore/direct_write_during_dump_restore_is_lost`. |
| Some statements pass the fence. | Issues: `cutover/large_object_on_old_primary_is_lost`, `cutover/explain_create_table_passes_fence`, `cutover/role_change_on_old_primary_is_lost`, `cutover/role_change_with_old_epoch_replicates`, `cutover/role_change_passes_cutover_after_check`. Scope for temporary tables, which end with their session. |
| A write needs no epoch, and a superuser can bypass the fence. | Scope: a write without one takes the epoch in which its transaction began, and a bypass is explicit and verified. |
| A replica's sequences are stopped, not copied. | Issues: `cutover/replica_shows_altered_sequences`, `cutover/setval_restarts_replica_sequence`. |
| The operator can force a decision or a quorum. | Scope: the operator decides, not lagproof, and a conflict is named: `forced-abort-conflict-is-reported-as-restore`. |
| A seed is writable before its adoption. | Scope: it is not yet a copy, so no primary acknowledged those writes. The quarantine keeps them. |
| Storage damage shows only at the next scrub. | Issue: `limits/cutover_to_target_damaged_while_running`. |
| A cached page hides damage to its file. | Issue: the same script, which evicts the page. Until then every read is right. |
| An update can carry damage along before a scrub. | Issue: `limits/overwritten_damage_is_never_found`. |
| The two minutes need the primary's agent, reachable copies and complete indexes. | Issue: `repair/no_verdict_without_primary_agent`. Scope otherwise: verification must wait for a copy that is cut off or unverified. |
| A checkpoint that a replica passes an hour late has no verdict, and verdicts expire. | Fixed: `late-replica-mismatch-is-not-reported`. Scope for expiry: a missing report claims nothing. |
| A brief difference, or one at a skipped checkpoint, is not named. | Fixed for other tables: `large-mismatch-delays-later-mismatch`. Scope otherwise: a skipped checkpoint keeps its verdict, and no report covers a position between two. |
| A differing column can be omitted, and a row without a key has only a digest. | Scope: the verdict and the row are exact; the columns are a further detail. |
| Materialized views and some catalog properties are not compared. | Scope: a verdict is about table rows. A view that differs or is too large blocks the cutover by name. |
| Generated values are checked only by the scrub, and some tables stay `pending`. | Scope: `pending` is the required refusal, and a wrong stored value is storage damage, as above. |
| Equal copies can be reported as different. | Fixed: `generation-expression-is-false-mismatch`, `renamed-regclass-is-false-damage`. Issue: `repair/renamed_regclass_is_false_damage_without_superuser`. |
| Not every index can be checked. | Scope: a verdict is about rows, and an unchecked index of the target blocks the cutover until it is rebuilt or accepted. |
| An acceptance covers too much. | Fixed for values: `acceptance-covers-later-value`. Scope otherwise: it is the operator's recorded decision, and never covers a row mismatch. |
| A proof can be skipped, and removed sites and silent gateways do not count. | Scope: the flag and the removal are explicit, and the fence does not depend on a gateway. Fixed: `promote-without-confirmation`, `exhausted-gateway-is-skipped`. |
| Without a majority, repair presumes the primary right. | Fixed after a rebuilt index: `rebuild-spreads-primary-damage`. Scope otherwise: the primary's log defines the data, each donor row is checked against its digest, and the quarantine keeps the other version. |
| A delete in a gap can need the operator. | Issue: `repair/resync_waits_after_delete_in_gap`. Fixed for the row count: `undecoded-key-resurrects-deleted-rows`. |
| A rewrite in a gap excuses damage, or makes writes mismatches. | Fixed: `rewrite-in-gap-spreads-damage`, `key-widening-in-gap-stops-resync`, `volatile-default-in-gap-spreads-damage`. Also fixed: `resent-rows-replace-lost-rows`. |
| A cutover pauses writes, without limit after the source's vote. | Issues: `limits/voted_source_stays_closed_in_break`, `cutover/overlapping_transactions_prevent_cutover`. Scope for the pause of seconds: gateways queue the writes, and none fails. |
| A target that is down, or a reader of its sequences, delays the opening. | Fixed for the reader: `abort-leaves-source-closed`. Scope otherwise: that target is the primary, and this is an ordinary outage of it. |
| Two coordinator faults leave no quorum. | Issue: `cutover/two_coordinator_faults_leave_no_quorum`. |
| Preparation needs a restart and short locks. | Scope: the restart is a requirement of PostgreSQL before the move, and each stall of writes has a limit of 5 s. |
| Some repairs and some DDL block writers. | Scope: the primary is repaired only on command, one table at a time, and the DDL is the application's own. |
| The fence and decoding cost processor time. | Scope: a measured cost, not a freeze. |
| Pacing has a floor and blind spots. | Scope: `repair.rate`, `throttle` and `pause` still bound repair. |
| A subtree repair raised latency, and speed goals were missed. | Scope: traffic slowed and was not starved; the benchmarks give the figures. |
| A lost slot or a backlog above the retention forces a resync. | Scope: a resync moves only differing rows, and the retention is a setting. |
| Work on a table without a key restarts. | Issue: `copy/keyless_copy_restarts_after_break`. Scope for scrubs and index checks, which copy nothing. |
| Some DDL makes a table be hashed again. | Issue: `repair/table_rewrite_loses_replica_slot`. Scope otherwise: that DDL changes every row of one table, and writes stay incremental. |
| A row that PostgreSQL cannot send stops the log. | Fixed for other tables: `oversized-row-stops-log`, `unassigned-byte-stops-log`, `outdated-composite-stops-log`. Issue: `replay/undecodable_row_reaches_no_replica`. |
| Apply or the copy stops at a missing column, a privilege or a domain. | Fixed: `domain-check-stops-initial-copy`, `revoke-from-owner-stops-apply`. Issues: `copy/domain_check_stops_copy_without_superuser`, `replay/revoked_function_stops_apply`, `replay/ddl_reaches_no_replica_without_superuser`. Scope for open transactions, which only delay. |
| Some rows cannot be repaired automatically. | Issue: `replay/check_rejects_row_without_superuser`. Scope for unreadable storage: it is reported, blocks the cutover and has a documented remedy. |
| `TRUNCATE` can cause lag, and a replica's indexes can be larger or fail. | Fixed for `CREATE INDEX`: `failed-ddl-is-passed-over`. Issue: `replay/unique_constraint_with_subcommand_ends_reads`. Scope for lag and size. |
| The full size, managed services and power loss are untested. | Scope: a limit of the evidence. The required test is at 200 GB. |
| A cutover ends sessions whose state cannot move, and direct writers fail. | Scope: the error names the state, nothing acknowledged is lost, and the old epoch must be refused. |
| A cutover loses session state in silence. | Fixed: `cutover-loses-computed-setting`, `cutover-loses-dblink-opened-in-function`, `cutover-changes-prepared-date-literal`, `valid-statements-fail-after-cutover`. Issues: `clients/cutover_loses_seed_set_by_computed_sql`, `clients/sql_prepare_on_temporary_table_fails_after_cutover`. Scope for `currval`, which fails with an error. |
| Transaction mode loses or shares session state. | Fixed: `advisory-lock-in-function-granted-twice`, `function-setting-defined-for-other-client`. Issue: `clients/library_created_in_open_transaction_keeps_memory`. Scope otherwise: the mode is optional, and no value passes between clients. |
| Failovers and restarts end connections. | Scope: they do so without a gateway too, and no acknowledged write is lost. |
| The gateway lacks some authentication methods. | Scope: such a login is refused at once, before the application depends on the gateway. |
| Valid schemas and DDL are refused. | Fixed in part: `valid-ddl-fails-on-primary`, `migration-across-start-is-refused`. Issues: `replay/valid_ddl_fails_on_primary`, `replay/writing_login_trigger_prevents_start`. |
| Some schema changes leave the replicas different. | Fixed for failed replays: `failed-ddl-is-passed-over`. Issues: `replay/reassign_owned_reaches_no_replica`, `replay/renamed_role_lacks_privileges_on_replica`, `replay/computed_partition_bound_rejects_row`. Scope for an invalid index, a `NOT VALID` check and disabled resending: the first two change no row, and the last is the session's choice. |
| Without a superuser, DDL and passwords are not replicated. | Issues: `replay/ddl_reaches_no_replica_without_superuser`, `cutover/ddl_passes_fence_without_superuser`. Scope for passwords, which that role cannot read; they block the cutover by name. |
| Some roles are synchronized only in part. | Scope: roles belong to the server and its other databases, and each difference blocks the cutover by name. |
| A newer primary can write what the old one rejects. | Issue: `replay/newer_value_reaches_no_older_replica`. |
| lagproof changes catalogs and replica identities, and affects dumps. | Issue: `operator/dump_without_schema_lagproof_fails_to_restore`. Scope otherwise: no row changes. |
| Upgrades go forward, one release at a time. | Scope: the data of both releases opens, and `test/formats` has their files. v0.1.0 preceded them. |
| An upgrade can delay replicas and verdicts. | Fixed for `DROP OWNED`: `drop-owned-during-upgrade-fails-on-replica`. Scope otherwise: a delay, and no wrong answer. |
| An upgrade from 084bbd8 needs action. | Scope: each change ends a wrong answer or a loss, and the changelog has its step. |
| Files and the dashboard hold keys or rows, and metrics need no login. | Scope: nothing promises encryption at rest, and metrics hold no values. |
| A certificate gives full control, and the migration's key is fixed. | Fixed for open streams: `revoked-certificate-keeps-receiving-rows`. Scope otherwise: all nodes are trusted. |
| With some methods the gateway sees passwords. | Scope: it is trusted like the server, and with SCRAM it sees none if it can read the verifiers. |
| Running a function as its owner is no sandbox. | Fixed: `owner-function-runs-as-lagproof`, `owner-adds-code-during-a-read`. Scope otherwise: no promise covers a hostile owner. |
| A password rotation can need a restart, and must avoid a cutover. | Scope: a failed login only delays or aborts the cutover. |

## Scripts that have since been removed

Fixes ended `replay/valid_ddl_fails_on_primary`, `replay/computed_partition_bound_rejects_row`, `replay/unique_constraint_with_subcommand_ends_reads`,
`replay/revoked_function_stops_apply`, `clients/sql_prepare_on_temporary_table_fails_after_cutover`, `cutover/role_change_passes_cutover_after_check` and
`operator/dump_without_schema_lagproof_fails_to_restore`. The README lists what remains of each.
