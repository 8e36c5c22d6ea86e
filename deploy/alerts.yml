# Prometheus alert rules for one migration. docs/runbook.md has the procedure for each alert.
groups:
  - name: lagproof
    rules:
      - alert: LagproofCopyDiverged
        expr: max by (shard, site) (lagproof_cluster_copy_info{condition="diverged"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.shard }} at {{ $labels.site }} differs from the primary"
          action: Run lagproof mismatches, find the cause, then run lagproof repair.

      - alert: LagproofMismatchFound
        expr: sum(increase(lagproof_verify_verdicts_total{verdict="mismatch"}[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A checkpoint did not match in the last 15 minutes"
          action: Run lagproof mismatches and find the cause, even if the rows are already repaired.

      - alert: LagproofStorageUnreadable
        expr: lagproof_scrub_unreadable_pages > 0
        labels: {severity: critical}
        annotations:
          summary: "The scrub at {{ $labels.instance }} cannot read some pages"
          action: Check the disk, then run lagproof scrub and lagproof repair.

      - alert: LagproofIndexOrStandbyDamaged
        expr: lagproof_scrub_damaged_objects > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The scrub at {{ $labels.instance }} found a damaged index or standby"
          action: Check the disk, then follow the warning in lagproof status.

      - alert: LagproofCopyUnreachable
        expr: max by (shard, site) (lagproof_cluster_copy_info{state="unreachable"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.shard }} at {{ $labels.site }} is unreachable"
          action: Restore the node or its link, or drop a lost site with lagproof region remove.

      - alert: LagproofNodeDown
        expr: max by (node) (lagproof_cluster_node_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} does not answer"
          action: Read its log and start it again.

      - alert: LagproofQuorumLost
        expr: absent(lagproof_cluster_quorum == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No coordinator node reports a quorum, so cutover and the cluster alerts are unavailable"
          action: Start a majority of the coordinator nodes, and check that Prometheus scrapes them.

      - alert: LagproofVerificationStalled
        expr: min by (shard) (lagproof_cluster_verified_age_seconds) > 120
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "No checkpoint of {{ $labels.shard }} has matched for 5 minutes"
          action: Run lagproof verify for the reason.

      - alert: LagproofReplicaBehind
        expr: max by (shard, site) (lagproof_cluster_lag_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.shard }} at {{ $labels.site }} is more than a minute behind"
          action: Check the link and the server, and lower other traffic with lagproof throttle.

      - alert: LagproofResyncRequired
        expr: max by (shard, site) (lagproof_cluster_copy_info{state="resync_required"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.shard }} at {{ $labels.site }} missed part of the log and serves no reads"
          action: Follow the resync with lagproof status.

      - alert: LagproofRetentionLow
        expr: min by (shard) (lagproof_cluster_retention_remaining_seconds) < 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A stalled copy of {{ $labels.shard }} would fall off the log within an hour"
          action: Restore the copy that is behind, add disk space, or raise log.max_size if it is set.

      - alert: LagproofSlotAtRisk
        expr: lagproof_slot_wal_remaining_seconds and lagproof_slot_at_risk == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            The slot of {{ $labels.instance }} will be lost in {{ $value | humanizeDuration }}, after
            {{ with printf "lagproof_slot_wal_remaining_bytes{instance='%s'}" $labels.instance | query }}{{ . | first | value | humanize1024 }}B{{ end }}
            of WAL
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
          action: Start the other log store of this shard.

      - alert: LagproofStandbyStalled
        expr: lagproof_log_standby_wait_seconds > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Capture at {{ $labels.instance }} is waiting for the synchronous standby"
          action: Restore the standby of the primary; commits are waiting for it too.

      - alert: LagproofPrimaryNotDurable
        expr: max by (site) (lagproof_cluster_site_survives_disk_loss) == 0
          and max by (site) (lagproof_cluster_site_primary) == 1
          and on () max(lagproof_cluster_running) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The primary site {{ $labels.site }} would lose acknowledged writes with one disk"
          action: Give each of its servers a synchronous standby, and correct the settings that lagproof status names.

      - alert: LagproofScrubOverdue
        expr: min by (shard, site) (lagproof_cluster_scrub_age_ratio) > 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.shard }} at {{ $labels.site }} was last read back more than scrub.max_age ago"
          action: Run lagproof scrub, or raise the scrub rate with lagproof throttle.

      - alert: LagproofGatewayQueueing
        expr: histogram_quantile(0.9, rate(lagproof_gateway_wait_seconds_bucket[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Transactions wait more than a second at gateway {{ $labels.instance }}"
          action: Look for long transactions on the primary, or raise gateway.pool_size.

      - alert: LagproofGatewayErrors
        expr: sum by (instance, sqlstate) (increase(lagproof_gateway_errors_total{sqlstate=~"0800[67]|53300|57P03"}[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} returned SQLSTATE {{ $labels.sqlstate }}"
          action: Look the code up in docs/gateway.md, and run lagproof status.
