#!/bin/bash
# Pauses two coordinator nodes while a table lock makes cloud-a lag and the agents of cloud-b and cloud-c are down, and resumes
# them after every copy has caught up. The stopped agents leave the other coordinators with fewer known lag values.
# EXPECTED: the dashboard's history keeps the lag peak that it has shown. CONTROL=1 pauses no coordinator. Requires curl.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

get_history() { run_until_deadline curl -fsS --noproxy "*" "${dashboard_url}api/history?window=1h"; }
has_history() { get_history | jq -e "$1" >/dev/null; }
peak_filter='[.[].lag_seconds["cloud-a"] // 0] | max'
inject_coordinator_fault() { [ "${CONTROL:-}" = 1 ] || for site in cloud-b cloud-c; do inject_fault "$1" $site-coordinator; done; }

create_cluster <<<'CREATE TABLE invoice (id int PRIMARY KEY);'
start_migration
inject_coordinator_fault pause
"$lagproof_binary" --config "$cluster_directory/lagproof.yaml" dashboard >dashboard.log 2>&1 &
wait_until 15 grep -qs http:// dashboard.log || fail_setup "the dashboard printed no address"
dashboard_url=$(grep -om 1 "http://[^ ]*/" dashboard.log)
PGAPPNAME=lock_holder psql -Xq "$(get_endpoint cloud-a dsn)" -c BEGIN -c 'LOCK invoice' -c 'SELECT pg_sleep(600)' >/dev/null 2>&1 &
require_backend cloud-a "application_name = 'lock_holder' AND wait_event = 'PgSleep'"
require_sql onprem gateway 'INSERT INTO invoice VALUES (1)'
for site in cloud-b cloud-c; do inject_fault kill $site-0 --only process; done
wait_until 30 has_history "$peak_filter >= 6" || fail_setup "the history shows no lag of 6 s at cloud-a"
require_sql cloud-a dsn "SELECT pg_terminate_backend($backend_pid)"
for site in cloud-b cloud-c; do inject_fault start $site-0; done
require_match
inject_coordinator_fault resume
# Coordinators sample at different times, so their peaks may differ by a few seconds.
has_lost_peak() { peak_seconds=$(get_history | jq -e "$peak_filter") && is_true "$peak_seconds < 2"; }
wait_until 5 has_lost_peak && report_fault_exists "the history showed a lag of at least 6 s at cloud-a; its maximum is now $peak_seconds s"
[ -n "$peak_seconds" ] || fail_setup "the dashboard returned no history"
report_fault_gone "the history keeps the peak of $peak_seconds s"
