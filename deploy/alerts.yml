# Prometheus alert rules for one migration. Each states its effect and the operator's action.
groups:
  - name: lagproof
    rules:
      - alert: LagproofCopyDiverged
        expr: max by (shard, site) (lagproof_cluster_copy_info{condition="diverged"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.shard }} at {{ $labels.site }} differs from the primary"
          effect: Cutover is refused, and reads from that copy can be wrong.
          action: >-
            Run lagproof mismatches show ID to see whether a write or the storage caused it. Remove the cause, and run
            lagproof repair. If the primary is the outlier, decide which copy is right and add --from SITE.

      - alert: LagproofMismatchFound
        expr: sum(increase(lagproof_verify_verdicts_total{verdict="mismatch"}[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A checkpoint did not match in the last 15 minutes"
          effect: None, if the rows were repaired.
          action: Find the cause anyway, with lagproof mismatches. lagproof quarantine export shows the overwritten rows.

      - alert: LagproofStorageUnreadable
        expr: lagproof_scrub_unreadable_pages > 0
        labels: {severity: critical}
        annotations:
          summary: "The scrub at {{ $labels.instance }} cannot read some pages"
          effect: Queries on those pages fail, and cutover is refused.
          action: Check the disk, then run lagproof scrub and lagproof repair.

      - alert: LagproofIndexOrStandbyDamaged
        expr: lagproof_scrub_damaged_objects > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The scrub at {{ $labels.instance }} found a damaged index or standby"
          effect: The index can return wrong results, or the standby is no safe failover target.
          action: Check the disk, then follow the warning in lagproof status.

      - alert: LagproofCopyUnreachable
        expr: max by (shard, site) (lagproof_cluster_copy_info{state="unreachable"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.shard }} at {{ $labels.site }} is unreachable"
          effect: Verdicts are pending, and the log grows.
          action: >-
            Restore the node, its database or its link. If the site is lost, run lagproof region remove, or for the
            primary follow "Losing the primary site" in docs/runbook.md.

      - alert: LagproofNodeDown
        expr: max by (node) (lagproof_cluster_node_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} does not answer"
          effect: A gateway's clients must reconnect, or an agent's copy falls behind.
          action: Read its log and start it again. An empty data directory is safe.

      - alert: LagproofQuorumLost
        expr: absent(lagproof_cluster_quorum == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No coordinator node reports a quorum, so cutover and the cluster alerts are unavailable"
          effect: Writes, replication and verification continue, but no command can change the migration.
          action: >-
            Start every coordinator node, and check that Prometheus scrapes them. If one is lost, see "The coordinator"
            in docs/cutover.md.

      - alert: LagproofVerificationStalled
        expr: min by (shard) (lagproof_cluster_verified_age_seconds) > 120
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "No checkpoint of {{ $labels.shard }} has matched for 5 minutes"
          effect: Cutover is refused.
          action: Run lagproof verify, which names the copy and the reason.

      - alert: LagproofReplicaBehind
        expr: max by (shard, site) (lagproof_cluster_lag_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.shard }} at {{ $labels.site }} is more than a minute behind"
          effect: Its read endpoint refuses stale reads.
          action: Run lagproof status, which names the bottleneck and its remedy.

      - alert: LagproofResyncRequired
        expr: max by (shard, site) (lagproof_cluster_copy_info{state="resync_required"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.shard }} at {{ $labels.site }} missed part of the log and serves no reads"
          effect: The copy serves no reads until its differing rows are repaired.
          action: >-
            Follow the resync with lagproof status. It is automatic unless it finds damage on the primary; see "Resync"
            in docs/repair.md.

      - alert: LagproofRetentionLow
        expr: min by (shard) (lagproof_cluster_retention_remaining_seconds) < 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A stalled copy of {{ $labels.shard }} would fall off the log within an hour"
          effect: The slowest copy will need a resync.
          action: >-
            Restore that copy, or add disk space to the log stores. If log.max_size is set, raise it and restart the log
            stores one at a time.

      - alert: LagproofSlotAtRisk
        expr: lagproof_slot_wal_remaining_seconds and lagproof_slot_at_risk == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            The slot of {{ $labels.instance }} will be lost in {{ $value | humanizeDuration }}, after
            {{ with printf "lagproof_slot_wal_remaining_bytes{instance='%s'}" $labels.instance | query }}{{ . | first | value | humanize1024 }}B{{ end }}
            of WAL
          effect: A lost slot can cost a scan of that copy's keys. If it is the primary's, every replica may need a resync.
          action: >-
            End the transaction that lagproof status names
            {{ with printf "lagproof_slot_blocking_pid{instance='%s'} > 0" $labels.instance | query }}(backend {{ . | first | value | printf "%.0f" }}){{ end }}
            or raise max_slot_wal_keep_size.

      - alert: LagproofLogMirrorStale
        expr: lagproof_log_mirror_stale == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The log at {{ $labels.instance }} is on one disk"
          effect: Losing that disk would cost a resync, but no data.
          action: Start the other log store of this shard.

      - alert: LagproofStandbyStalled
        expr: lagproof_log_standby_wait_seconds > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Capture at {{ $labels.instance }} is waiting for the synchronous standby"
          effect: Commits and capture wait.
          action: Restore the synchronous standby of the primary.

      - alert: LagproofPrimaryNotDurable
        expr: max by (site) (lagproof_cluster_site_survives_disk_loss) == 0
          and max by (site) (lagproof_cluster_site_primary) == 1
          and on () max(lagproof_cluster_running) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The primary site {{ $labels.site }} would lose acknowledged writes with one disk"
          effect: A failover can lose acknowledged writes.
          action: Give each of its servers a synchronous standby, and correct the settings that lagproof status names.

      - alert: LagproofScrubOverdue
        expr: min by (shard, site) (lagproof_cluster_scrub_age_ratio) > 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.shard }} at {{ $labels.site }} was last read back more than scrub.max_age ago"
          effect: Cutover is refused.
          action: Run lagproof scrub, or raise the rate with lagproof throttle --scrub.

      - alert: LagproofGatewayQueueing
        expr: histogram_quantile(0.9, rate(lagproof_gateway_wait_seconds_bucket[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Transactions wait more than a second at gateway {{ $labels.instance }}"
          effect: Clients see latency.
          action: Look for long transactions on the primary. In transaction mode, raise gateway.pool_size.

      - alert: LagproofGatewayErrors
        expr: sum by (instance, sqlstate) (increase(lagproof_gateway_errors_total{sqlstate=~"0800[67]|53300|57P03"}[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} returned SQLSTATE {{ $labels.sqlstate }}"
          effect: Clients see errors.
          action: Look the code up in docs/gateway.md, and run lagproof status.
