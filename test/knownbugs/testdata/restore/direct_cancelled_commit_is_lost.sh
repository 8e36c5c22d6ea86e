#!/bin/bash
# The synchronous standby is down, and pg_cancel_backend ends the wait of a direct client's commit. The site then fails over.
# CONTROL=1 sends the insert through the gateway.
# EXPECTED: the insert is not acknowledged, or its row survives.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

endpoint=dsn; [ "${CONTROL:-}" = 1 ] && endpoint=gateway
create_cluster <<<'CREATE TABLE payment (id int PRIMARY KEY);'
start_migration
require_sql onprem gateway 'SELECT 1'
inject_fault kill onprem-0-standby --only database
PGAPPNAME=payer timeout 30 psql -XAt "$(get_endpoint onprem $endpoint)" -c 'INSERT INTO payment VALUES (1)' >client.log 2>&1 &
client_pid=$!
require_backend onprem "application_name = 'payer' AND wait_event = 'SyncRep'"
require_sql onprem dsn "SELECT pg_cancel_backend($backend_pid)"
wait $client_pid; cat client.log
grep -q '^INSERT 0 1' client.log || report_fault_gone "the insert was not acknowledged"
fail_over_without_last_commits
require_sql onprem gateway 'SELECT count(*) FROM payment'
[ "$sql_output" = 1 ] && report_fault_gone "the row survived the failover"
report_fault_exists "the primary acknowledged the insert with a warning, and the failover lost its row"
