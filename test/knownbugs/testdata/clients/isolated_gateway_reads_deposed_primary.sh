#!/bin/bash
# The primary's standby is asynchronous, and the site cloud-c has no route to it. That standby is promoted while the old server keeps running, and
# a client updates a row on it. Neither another gateway nor that copy's agent runs. Another client reads the row through cloud-c's gateway.
# CONTROL=1 keeps the route.
# EXPECTED: the read returns the new value, fails or waits.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster --set gateway.queue_timeout=10s <<<'CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 100);'
start_migration
standby_dsn=$(get_endpoint onprem dsn | sed 's/target_session_attrs=primary/target_session_attrs=standby/')
standby_port=$(run_sql_at "$standby_dsn" 'SHOW port') || fail_setup "the standby does not answer: $standby_port"
require_sql onprem dsn "ALTER SYSTEM SET synchronous_standby_names = ''" 'SELECT pg_reload_conf()'
wait_until 10 is_sql_result '' onprem dsn 'SHOW synchronous_standby_names' || fail_setup "synchronous_standby_names is still set"
if [ "${CONTROL:-}" != 1 ]; then
  # The new route leads to the gateway's own metrics port, which refuses every PostgreSQL login.
  metrics_address=$(sed -n '/name: cloud-c-gateway/,/monitoring_address/s/.*monitoring_address: //p' "$cluster_directory/lagproof.yaml")
  sed -i "/^  - name: cloud-c\$/,/^shards:/s/\(127.0.0.1:$standby_port: \).*/\1$metrics_address/" "$cluster_directory/lagproof.yaml"
fi
inject_fault restart cloud-c-gateway
wait_until 20 is_sql_result 100 cloud-c gateway 'SELECT balance FROM account' || fail_setup "the gateway of cloud-c serves no query"
# A gateway watches the other hosts only while it has a client.
PGAPPNAME=other_client psql -Xq "$(get_endpoint cloud-c gateway)" -c 'SELECT pg_sleep(150)' >/dev/null 2>&1 &
require_backend onprem "application_name = 'other_client' AND wait_event = 'PgSleep'"
for site in onprem cloud-a cloud-b; do inject_fault kill "$site-gateway"; done
inject_fault kill onprem-0 --only process
run_sql_at "$standby_dsn" "ALTER SYSTEM SET synchronous_standby_names = ''" 'SELECT pg_reload_conf()' 'SELECT pg_promote()' || fail_setup "pg_promote"
promoted_dsn=${standby_dsn/target_session_attrs=standby/target_session_attrs=primary}
promoted_dsn=$(sed -E "s|@[^/]*/|@127.0.0.1:$standby_port/|" <<<"$promoted_dsn")
# An asynchronous standby that lacks the end of the log is fenced until its roll-forward.
wait_until 40 run_sql_at "$promoted_dsn" 'UPDATE account SET balance = 0' || fail_setup "the promoted server accepts no write"
sleep 4
read_output=$(timeout 20 psql -XAtq "$(get_endpoint cloud-c gateway)" -c 'SELECT balance FROM account' 2>&1); echo "read: $read_output"
get_status_findings
[ "$read_output" = 100 ] || report_fault_gone "the gateway returned no stale row"
report_fault_exists "the gateway of cloud-c returned balance 100, 4 s after an update to 0 was acknowledged"
