#!/bin/bash
# While both log stores and the standby are down, a client that connects directly to the primary sets synchronous_commit = local
# before its commit, after it has written, made the transaction read-only and run SET CONSTRAINTS ALL IMMEDIATE.
# schema.guard_direct_commits is on. The site then fails over without that commit. CONTROL=1 keeps the standby running.
# EXPECTED: the write is refused, it survives, or status reports a possible loss.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster --set schema.guard_direct_commits=true <<<'CREATE TABLE payment (id int PRIMARY KEY);'
start_migration
require_sql onprem gateway 'SELECT 1'
for node in onprem-0 onprem-0-standby; do inject_fault kill $node --only process; done
[ "${CONTROL:-}" = 1 ] || inject_fault kill onprem-0-standby --only database
timeout 15 psql -XAt -v ON_ERROR_STOP=1 "$(get_endpoint onprem dsn)" -c 'BEGIN; INSERT INTO payment VALUES (1); SET TRANSACTION READ ONLY;
  SET CONSTRAINTS ALL IMMEDIATE; SET LOCAL synchronous_commit = local; COMMIT' ||
  report_fault_gone "the write was not acknowledged"
[ "${CONTROL:-}" != 1 ] || require_sql onprem dsn 'INSERT INTO payment VALUES (2)' # Waits until the standby has both rows.
inject_fault kill onprem-0 --only database
inject_fault start onprem-0-standby --only database
inject_fault failover onprem-0 --only database
for node in onprem-0 onprem-0-standby; do inject_fault start $node; done
capture_lagproof verify --timeout 60s
require_sql onprem dsn 'SELECT count(*) FROM payment WHERE id = 1'
[ "$sql_output" = 1 ] && report_fault_gone "the row survived"
status_findings=$(get_status_findings); echo "$status_findings"
has_text 'lost|lacks' "$status_findings" && report_fault_gone "status reports the loss"
report_fault_exists "the primary acknowledged the row, no copy has it, status names no loss, and verify exits with status $command_status"
