# Steps for a gap of the log in table invoice, on the cluster of local_cluster.sh.
source "$(dirname "${BASH_SOURCE[0]}")/local_cluster.sh" || exit 2

start_migration_with_durable_index() {
  start_migration
  # A digest index that was just built does not survive a gap. The scrub flushes it.
  sleep 3; run_lagproof scrub >/dev/null || fail_setup "scrub"
}

stop_primary_nodes() { for node in onprem-0 onprem-0-standby; do inject_fault kill $node --only process; done; }
start_primary_nodes() { for node in onprem-0 onprem-0-standby; do inject_fault start $node; done; }

# stop_nodes_and_damage_standby zeroes page 1 of the table on the primary's standby.
stop_nodes_and_damage_standby() {
  require_sql onprem dsn 'VACUUM FREEZE invoice' CHECKPOINT "SELECT pg_relation_filepath('invoice')"
  relation_file=$(dirname "$cluster_directory"/data/onprem-0*/standby.signal)/$sql_output
  standby_dsn=$(get_endpoint onprem dsn | sed 's/target_session_attrs=primary/target_session_attrs=standby/')
  sleep 3; run_sql_at "$standby_dsn" CHECKPOINT || fail_setup "CHECKPOINT on the standby"
  stop_primary_nodes
  inject_fault kill onprem-0-standby --only database
  zero_page "$relation_file" 1
  inject_fault start onprem-0-standby --only database
}

# write_gap_before_failover STATEMENTS runs STATEMENTS while the primary's nodes are stopped, and then loses the slot.
write_gap_before_failover() {
  run_until_deadline psql -Xq -v ON_ERROR_STOP=1 "$(get_endpoint onprem gateway)" <<<"$1" || fail_setup "the statements of the gap failed"
  inject_fault failover onprem-0
  require_sql onprem dsn "DO \$\$ BEGIN IF to_regprocedure('lagproof.confirm_start()') IS NOT NULL THEN PERFORM lagproof.confirm_start(); END IF; END \$\$"
}

# report_resync_outcome reports a fault if the resync waits for an operator.
report_resync_outcome() {
  has_match() { run_lagproof verify --timeout 5s >/dev/null; }
  wait_until 25 has_match
  capture_lagproof verify --timeout 10s; verify_status=$command_status
  state_sql="SELECT md5(string_agg(invoice::text, ',' ORDER BY id)) FROM invoice"
  require_sql onprem dsn "$state_sql"; expected_state=$sql_output
  differing_sites=
  for site in cloud-a cloud-b cloud-c; do is_sql_result "$expected_state" $site dsn "$state_sql" || differing_sites+=" $site"; done
  [ $verify_status = 0 ] && [ -z "$differing_sites" ] && report_fault_gone "the resync ended, and the copies are equal"
  get_status_findings
  echo "read endpoint: $(run_sql cloud-b read_gateway 'SELECT count(*) FROM invoice' | head -n 1)"
  capture_lagproof repair --timeout 10s
  has_text 'evidence is missing|definitions differ' "$command_output" || [ -n "$(run_sql cloud-b dsn 'SELECT id FROM lagproof.ddl_failure')" ] ||
    fail_setup "the resync neither ended nor asked for an operator"
  report_fault_exists "the resync waits for an operator; verify exits with status $verify_status; differing sites:$differing_sites"
}
