# Unit tests for promtool. Each series is healthy for an hour and then faulty.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'lagproof_cluster_copy_info{shard="s", site="a", state="streaming", condition="match"}', values: 1x120}
      - {series: 'lagproof_cluster_copy_info{shard="s", site="b", state="streaming", condition="diverged"}', values: _x61 1x60}
      - {series: 'lagproof_cluster_copy_info{shard="s", site="c", state="unreachable", condition="unreachable"}', values: _x61 1x60}
      - {series: 'lagproof_cluster_copy_info{shard="s", site="d", state="resync_required", condition="loading"}', values: _x61 1x60}
      - {series: 'lagproof_verify_verdicts_total{verdict="match"}', values: 0+60x120}
      - {series: 'lagproof_verify_verdicts_total{verdict="mismatch"}', values: 0x60 1+1x60}
      - {series: 'lagproof_scrub_unreadable_pages{instance="n"}', values: 0x60 1x60}
      - {series: 'lagproof_cluster_node_up{node="n"}', values: 1x60 0x60}
      - {series: lagproof_cluster_quorum, values: 1x60 0x60}
      - {series: lagproof_cluster_running, values: 1x120}
      - {series: 'lagproof_cluster_verified_age_seconds{shard="s"}', values: 1x60 60+60x60}
      - {series: 'lagproof_cluster_lag_seconds{shard="s", site="b"}', values: 30x60 90x60}
      - {series: 'lagproof_cluster_retention_remaining_seconds{shard="s"}', values: 9000x60 900x60}
      - {series: 'lagproof_slot_at_risk{instance="n"}', values: 0x60 1x60}
      - {series: 'lagproof_slot_wal_remaining_seconds{instance="n"}', values: 600x120}
      - {series: 'lagproof_log_mirror_stale{instance="n"}', values: 0x60 1x60}
      - {series: 'lagproof_log_standby_wait_seconds{instance="n"}', values: 0x60 60+60x60}
      - {series: 'lagproof_cluster_site_primary{site="a"}', values: 1x120}
      - {series: 'lagproof_cluster_site_primary{site="b"}', values: 0x120}
      - {series: 'lagproof_cluster_site_survives_disk_loss{site="a"}', values: 1x60 0x60}
      - {series: 'lagproof_cluster_site_survives_disk_loss{site="b"}', values: 0x120}
      - {series: 'lagproof_cluster_scrub_age_ratio{shard="s", site="a"}', values: 0.5x60 2x60}
      - {series: 'lagproof_gateway_wait_seconds_bucket{instance="g", le="0.256"}', values: 0+10x60 600x60}
      - {series: 'lagproof_gateway_wait_seconds_bucket{instance="g", le="4.096"}', values: 0+10x120}
      - {series: 'lagproof_gateway_wait_seconds_bucket{instance="g", le="+Inf"}', values: 0+10x120}
      - {series: 'lagproof_gateway_errors_total{instance="g", sqlstate="28P01"}', values: 0+1x120}
      - {series: 'lagproof_gateway_errors_total{instance="g", sqlstate="57P03"}', values: 0x60 1+1x60}
    promql_expr_test:
      - expr: count(count_over_time(ALERTS[1h]))
        eval_time: 59m
        exp_samples: []
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}) == 1)
        eval_time: 110m
        exp_samples: [{labels: "{}", value: 17}]
